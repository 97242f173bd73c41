# Long windows: sums by the hour, in the gateway's memory

## The problem

With 90 days stored, a gateway's first long question took 20 s, a named place 3.5 s, and a district 13 s. Pages were sized for the worst list of patches, so a window was read two hours at a time, in sequence, on one thread.
Nothing was kept but summaries, which were weighed at 70 bytes an epoch. By their fields they take about 400.

The aim was a cost that follows the points asked for. The constraint was that every closed answer keeps its bytes.

## What can't be summed beforehand

The first plan was hourly sums in storage's segments. Three things in the answers' definitions stand against it.

| | Why |
|---|---|
| A drawn area's estimate and peak | They are not linear in the stored weights. A new outline needs every epoch of the tiles that it cuts. |
| A place's visitors | A window is cut every 24 hours back from its own end, and each part's number is a running maximum. A window that ends 10 s later has other parts. |
| An area's visits | They are sums of doubles, in order. Added by the hour, about one 90-day answer in 100,000 would differ by one (an estimate). |

Only a place's phones present, and the whole service area, have sums that serve every question. Stored sums would have saved under half of a new place's work, for a new format with its upgrade, repair and backup.
So nothing new is stored, and a question that repeats hours follows its points. **A first question still follows its epochs.**

## What was built

| Change | Why |
|---|---|
| `EpochSums`: one hour of one point | Short windows use it too, so each number is worked out in one place. It keeps the terms of visits by epoch, up to 14 kB an hour, and they are added in order. |
| `SumCache` | It keeps those, and windows' visitors, if their bounds are on five-minute marks. Others move with each epoch. A drawn area's sums are one key's, so timing shows nothing of another partner. |
| `StoredHours` | Manifests come from all servers at once, and stay packed. A server skips their digests. The caller names a size, and asks again in smaller groups for the hours that pass it. |
| Pages of 182 hours, three at a time | Storage counts a long outline, on all its servers. |
| Passing over slots | A place's window first looks at its last ladder. A slot whose visits can't pass that is taken by its extremes alone. If that may have changed a number, it counts again in full. |
| `PlaceRows` | An hour is unpacked into integers, and an epoch becomes objects only if it is asked for. |
| `ColumnFetcher` | A batch's places share calls. |
| `ServiceAreaSums` | The service area meets 35,000 segments in 90 days, so it is summed in the background. |
| Up to 12 threads for a key, from 4 | Only on machines of over 16 cores. It saves time, and no CPU. |
| CAMARA | One series for each cell. An hour that a key's `--min-step` widens is still counted alone, or the series would show finer steps. |
| Scrubbing | A file of manifests is checked by its checksum and its two ends. |

## Measured

On a quiet machine of 32 cores, old and new code in turn, three times: `ReadBenchmark` with seed 77, on 90 days of 4 million phones and 40 servers. The old code got two questions of a kind, and the new four.
The third new run waited 157 s for its host's CPUs. Figures are milliseconds, for ground or hours that were never asked about.

| | Old | New | New, asked again | Target |
|---|---|---|---|---|
| The first question, a place's 90 days | 19,205; 21,404; 19,291 | 1,523; 1,459; 1,765 | | 2,000 |
| A place's 90 days, between any two epochs | 3,456; 3,296; 3,541 | 216; 226; 260 | 110; 99; 110 | 50 |
| The same, in whole hours | | 169; 187; 211 | 26; 27; 35 | 50 |
| 300 places' day by the hour | 2,389; 2,028; 2,322 | 677; 701; 639 | 71; 70; 79 | 200 |
| A district's week | 1,309; 1,252; 1,294 | 118; 127; 132 | 9; 12; 10 | 100 |
| Its 90 days | 13,197; 12,071; 14,429 | 977; 986; 1,000 | 28; 25; 28 | 1,000 |
| The service area's 90 days | 6,489; 5,007; 5,041 | 24; 27; 23 | 27; 19; 26 | 200 |
| CAMARA, a day | 659; 626; 873 | 277; 236; 617 | 26; 20; 66 | |
| A heat map of a day | 639; 558; 686 | 669; 634; 1,487 | 34; 31; 59 | |

The service area took 1.2 to 1.4 s when it was asked about before the background had reached all its hours. Reading a batch's places ahead came after these runs.

Most changes were not timed alone. On a busy machine, passing over slots and `PlaceRows` together cut the gateway's CPU for a new place from 1,050 to 700 ms, and the collector's share from 24% to 8%.

With 3,000 places and two days, nine batches of 1,000 places filled the cache several times over. After each three, the gateway's live heap was 216, 207 and 207 MB. Ninety days of so many were not run.

## The same bytes

| Compared with the code before | |
|---|---|
| 48,000 random windows of random places, to the last bit (`ClosedVisitorsTest` with `-Dseeds=400`) | Equal |
| 600 random counts and densities, across three versions of the formats, gaps and a new service area | Equal |
| `ReadBenchmark`'s digests on real processes, for places and areas on two days of a small city | Equal |
| 120 random counts of areas on real processes, over eight hours that release 0.4.0 wrote | Equal |

`HourSumsTest` holds reading by the hour to reading by the epoch.

## Only the epochs that may set a peak

A place's mean comes from sums of integers. Each epoch's own estimate served only the peak, and windows that also have cells, old positions or a forecast. It was over half of a first question's work.

`PresenceRun` now adds up an hour's numbers, and names the few epochs that no other outdoes. Only those get an estimate, and the sum is *abridged*. If a window then turns out to need every range, it is read again in full, and the full sums replace the others.
Keeping each hour's column in the cache, to work the ranges out later, would have made an entry about five times as large.

These are profile samples of the gateway's workers on places, for the same 20 questions on 86 evenings. Each is one run on a busy machine, where runs differ by up to a third. `ReadBenchmark`'s digests were the same in all.

| Step | All | Summing the hours |
|---|---|---|
| Before | 1,607 | 986 |
| An epoch is dropped if another has as many present, at the edge and uncounted | 1,962 | 1,192 |
| A lead in those present makes up for a lag in the others | 1,574 | 902 |
| **The edge is compared by its estimate, which stops at 0.** Also: the walk for those who came back reads plain numbers, and the warm-up asks for 32 places' weeks. | **811** | **225** |

The guess was that a plain Pareto front would hold 26 of 360 epochs. That takes independent noise, and the generated history has opposite noise in two numbers, and a blank at the edge that falls as the day's visits grow.
On whole days, 300 places' day went from 2,002 to 1,093 ms on four busy cores, and the run's young collections from 223 to 70. The warm-up leaves eight days of 16 places in the cache.

An hour with positions in doubt, or whose coverage changes, gains nothing. Nor does a step of under an hour.

A district's replies were decoded on the loop, which took about a quarter as long as all the gateway's workers did on them. The workers now do that, and a server counts eight slices or more on two threads. Four cores can't show what either gains.

| Tried, and taken out again | Samples before, after |
|---|---|
| Rounding by a cast, and one pass over a slot's rows | 772; 763, 797 |
| The JVM's usual inlining | 772 to 868; 705, 787 |
| In `TileEstimator`: fields in local variables, arrays used again, and each region's users kept | Its share of a server's counting stayed at 60 to 65% |

## What is left, and wrong guesses

- Of a new place's work, a third is now its visitors, a quarter unpacking and a quarter summing. A window of over a day unpacks each hour twice.
- A new district costs storage about 8 ms an hour, half of it in `TileEstimator`, with no optimizing compiler. So its times need the 32 cores.
- A period's heat map still makes a call for each cell and hour until its segments have been copied, and is no faster the first time.
- The generated history is always complete, and has no coarse positions. Where coverage or doubt differs from epoch to epoch, a place must unpack each summary too. That was not timed.
- The benchmark found an older bug. A moment months before the next stored epoch overflowed the stack once the empty hours were cached, and gave 500. `SummaryPagesTest` has it.

No sum is stored, and none is used after a restore or a declared gap.

## Sums in release 0.7.0

A window with three or more finished hours is read by the hour. If its steps start on five-minute marks, the gateway keeps each hour's sums in an eighth
of its heap, so a later question reads only the new hours. A named place's visitors are counted again for each new window.
A place is quickest in a closed window after it was named, with no step under an hour and no `blur`.

After it starts, a gateway sums the whole service area in the background, for as many hours as fill three quarters of that room. By default that is over a year.
This also reads the manifests that every long question needs.
