# Real input, from end to end

After the input bugs of 0.5.0 were fixed, the model that fixed them ran the main job on real clusters, once each.

**A recording.** 20,400 phones sent 1.04 million rows, with 2% repeats and 90 s of disorder. 2% of the clocks were wrong in eleven ways, from 8 s to 20 years, or stuck.
As a file, a pipe, and a sorted pipe with four pauses, each good row got the same verdict in the same epoch as without the bad ones, and `feed` exited with 0.
With no holdback, four epochs read 20,076 to 20,140, of 20,400 phones and 19,992 right ones. Wrong times that fall inside a recording count.

The sorted pipe failed at first: it measured a leap from its slow clocks, and a doubt left its last epoch open. `ThinCrowdTest.norDoPausesAmongSeveralKindsOfThem` is that input, made smaller.
Its epochs read `complete: true` where the file's read `false`, since the 1.3% of refused rows came before or after all others.

**A live topic.** 20,000 phones reported through a real broker, with 2% wrong clocks, 2% repeats and a tenth of the records up to 3 s late. Epochs read 19,700, of 19,600 right phones, and `complete: false`.
Six new crowds were each counted within 5.6 to 11.4 s. A first run read up to 6% too few. Its records were stamped up to 20 years ahead, for which the broker presumably refused whole batches; the second run capped the stamps.

**GTFS.** These are the operators' own `stops.txt`, as copied in public repositories.

| Feed | Rows | Places | Left out, each by its line | Platforms and entrances outside their place |
|---|---|---|---|---|
| MBTA, Boston | 8,314 | 7,321 | 632 | 0 of 361 |
| TCL, Lyon | 6,739 | 2,101 | 0 | 0 of 4,638 |
| Metro Bilbao | 191 | 42 | 0 | 0 of 149 |
| Donan Bus | 717 | 244 | 0 | 0 of 473 |

**Files as people save them.** 392 variants of reports, places, stops, exclusions, JSON records, schemas and properties went through the product's readers, with no cluster. None was misread, and none crashed.
Those that were refused had, for example, a thousands separator, a code fence or a quoted property.

**Protocol Buffers.** A record that `protoc` 35.1 wrote from an edition 2024 file, with delimited messages, a map and a oneof, was read rightly.
