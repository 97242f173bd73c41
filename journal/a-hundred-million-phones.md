# A hundred million phones on eight cores

**The target is missed.** It is 100 million phones with every gate held, at 25 million a core and 360 ns a report. At 40 million, on a quiet host, a core now serves 13.4 million where it served 10.1.

## The account

This is `bench --rough --city country --phones 16000000 --storage 6 --server-cpus` on five cores of a busy Xeon, sampled with async-profiler and its kernel stacks. It is one run, over 30 s in which the standbys rested.
The last column is this account at 100 million, by estimate: what does not grow with the load is spread over six times as many reports.

| The proxies' ns a report | Measured | The floor | At 100 million |
|---|---|---|---|
| Finding the entry | 38 | 24 | 38 |
| Plain rows and the undo log | 98 | 35 | 85 |
| The whole rule | 47 | 15 | 45 |
| Places and visitors | 75 | 25 | 60 |
| The tally | 40 | 25 | 30 |
| Writing and following journals | 62 | 20 | 55 |
| The cloak, the judge and verdicts | 82 | 25 | 45 |
| The loop, for rows: 33 in the kernel, 11 in AES, 38 in copies, and the rest for each parcel | 110 | 60 | 100 |
| The loop, for heartbeats, ticks and feeds' calls | 179 | | 40 |
| The collector | 45 | 10 | 30 |
| Compilers, the ledger and the rest | 211 | 10 | 35 |
| All | **987** | **About 250** | **About 560** |

No function has over 6% of it. The gateway and storage take another core, so 560 ns are 17 million phones a core.

## The first trial: the ramp stalls

A cold cluster admits a share of the phones, and raises it. On eight quiet EPYC cores it got to 53% of 60 million in 14 epochs, and to 39% of 100 million in 19. **Scans took 700 to 1,100 ns for each admitted report, and a fifth to a half of the cores were idle.**
The pace was held down by the tally, which took 1.1 to 2.7 s after the close. We had blamed new phones. But it was as slow in five epochs that admitted almost none.

The cause was that the share slips by a little in nearly every epoch, since it is the least that any proxy asks for. Each slip made both holders read every row and every entry again, mostly after the close.

## Each change

Ratios are of a tallier's CPU, with the builds taking turns in one JVM on shards of 100 million phones, and are good to about 0.03. Every build gave the same tallies, counts and verdicts.
The *ramp* admits 30% of the phones, and then a tenth more in each epoch.

| Change | Its own gain |
|---|---|
| A lower share looks at the rows in bulk, and at the alarms' bands in place of the entries | On real processes, 54 to 65 ns for each offered report became 8 to 23, at a share of 40% |
| `CarriedPhones` reads the entries once. Before, every report was taken from a second tally by cell, which was then summed by tile. | 0.87 of the ramp; after the close, 79 ns for 114. Tallies have no layers now. |
| A report stays plain when its phone stops counting as once shed | 0.92 of the ramp. A journal has 8.5 bytes a report for 11.8. |
| A young phone takes one long of a journal, and not five | 0.97 of the ramp; 11.8 bytes for 15.0 |
| Counts by tile are sorted, and not hashed | 0.99, but 77 ns after the close for 90 |
| A new entry is written by address, and a copied table's index is made once | No gain that shows in a scan. The copy was not timed apart. |
| **All of those in the scan** | **0.77 of the ramp: 324 ns for 417.** A network's feed, without the third: 0.95. A steady load is as it was. |
| A ruling is made when it is asked for (`FeedRulings`) | 0.99. By count, the heap keeps 16 bytes a phone less. |
| A long frame's buffer is made once | 11.5 ns of copies became 1.8, by the profile |
| A local proxy's young generation grows with its heap | Not timed apart. With 128 MB, five proxies stood still for 43 s of a run, and with G1 and 1 GB for 16 s, but up to 0.6 s at once. |
| The reckoning of a takeover leaves out the time of journals | By its formula, a standby that rests for everything may rest for a quarter more |

## What lost, or was not built

| Option | Why |
|---|---|
| Watched squares in blocks of 8 by 8, with a mask for each page, to take less of the cache | 1.05. Its bit count cost more than the misses that it saved, on a processor with 260 MB of cache. It is in the history, beside this file's first commit. |
| Reading parcels straight into the arena | Not built. The profile has 10 ns in that copy, and it makes a quarter of the garbage: 3% in all. A batch outlives its call's buffer, in the queue for copies and in the copies that are owed. |
| Rows of 16 bytes for phones at rest | Not built. It would save 27% of 82 ns, and packing twice and unpacking twice would take over half of that back, by estimate. |
| A short cut for new phones | Not built then, since it seemed to write the rule a second time. [It need not](cheap-new-phones.md). |
| Resting on a network's feed | Following takes 110 ns and writing 120, where a second scan takes about 750, by estimate. But a takeover settles twelve phones for each report, and `Takeovers` has no measure of that. |

## The second trial

These are single runs on the eight EPYC cores, with all of those changes, 170 s of warm-up and the kill.

| Phones | The share that it reached | Why |
|---|---|---|
| 50 million | 55%, with two thirds of the cores idle | It rose by 1% an epoch, as `LinkPace` does once a loop has fallen behind. That is [mended only for a cold loop](bug-core-16-four-failures-not-shown-again.md#a-stall-while-it-sheds). |
| 65 million | 84%; the slowest report was countable in 14.1 s | Tallies took 1.4 to 2.2 s in the last epochs, and scans about 700 ns a report. The cores waited 262 s for their host. |
| 100 million | 18% | The cores waited 3,179 s for their host, so it says nothing. |

A network's feed and a paused leader were not timed on real processes.

## What stands in the way

- **A takeover.** A steady epoch of 21 million reports took 9 core-seconds of scans and cloaks, and 0.4 s to tally. At 86 million the scans alone are over 30, with resting standbys, and about 50 with scanning ones, by estimate; the rest takes about 30 of the 80.
  So standbys must rest. But a dead proxy's 17 million reports then take 5 to 8 core-seconds after the close, beside the survivors' own 5, and the tally has 2 s. `Takeovers` rightly refuses that.
- **The cost that does not grow with the load.** The gateway, storage, heartbeats, the ledger and the compilers take about 1.3 cores, where the target allows 4 in all.
- **The second epoch can't be whole.** A new phone takes 500 to 700 ns on each holder, on warm code and touched memory. For 86 million that is over 86 core-seconds, and an epoch has 80.
- **The limit of memory** is a fifth of a machine for rows and tables, at 200 bytes a report. It is that low because the heap may take half, and tables, rows and undo logs can each fill their part at once.
  A smaller heap would raise it, and leave less for the visitors. That was not tried.
