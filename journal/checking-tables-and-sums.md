# Checking the in-place tables and the hourly sums

Both changes should alter no byte. A model that wrote neither compared them with the code that they replaced, on real processes.

## Hourly sums

The history had 28 simulated hours among gaps of up to 75 days, the first written by release 0.4.0. In it the clocks change, k rises, the service area grows, a place is redrawn,
ground is excluded and all proxies restart. The questions were seeded: places, areas, batches, heat maps and CAMARA, with windows and steps off the hour, in four time zones.

| Compared | Questions | Answers that differ |
|---|---|---|
| The commit that added the sums, and its parent | 1,160 | 0 |
| Reading by the hour, and the same build made to read by the epoch | 1,160 | 0 |
| Before and after a paused server, a lost hour, and a restore | 700 each | 0, but for 503s while the hour was lost |
| Warm and restarted gateways, after a gap was declared | 700 | 0 |

A manifest file with a flipped bit, one cut short and one of another hour were all replaced after `status --scrub`. Warm gateways gave no number for expired hours. No server was made to lie.

## Tables

A recording of 160,000 phones had 6.3 million rows, with repeats, late rows, coarse fixes and gaps. Places and exclusions changed during it, and it crossed midnight.
With k of 2 and no holdback, every `dump` and verdict equalled the sorted scan's. They still did under kills, stutters and a rolling restart, with a carry of 30 s and of an hour.

A copy of a cluster refuses to take the same epochs twice, even with only the phone key in common. So each run fed the recording a day later, and the dates were left out of the comparison.

| Find | How it was found |
|---|---|
| Proxies with a heap of 256 or 512 MB all ran out of direct memory under a twofold overload. It is [fixed](tables-in-place.md). | By reading: each shard rounded six arrays up to a slab, and the budget knew nothing of that. |
| [cover-30](bug-cover-30-coverage-after-a-surge-on-a-faulty-source.md), which is older | By `chaos` with 400,000 phones |
| [cover-31](bug-cover-31-refused-while-shedding.md) | By the record check, with a surge to 930,000 phones |

Scans ahead of the close need 20,000 new rows on a proxy, so the default loads of `chaos` and the record check hardly reach them. Both were also run with over 150,000 phones.

## After the last fixes

These ran on 24e4bfcb, once each.

| Run | Result |
|---|---|
| `chaos --full-size --exclusions`, seed 188999666 | Passed, with 12,644 answers checked |
| The clients' record, seed 30108, three sites | No promise broken in 323,022 reports. That load hardly reaches the early scans. |
| `broker/run faults`, a million phones | All 16 passed |
