# A new area's timetable, from shared tiles

## The problem

Release 0.6.0 could not serve its own benchmark once it had history. With 14 days stored, the median count took 15, 18 and 33 s in three runs on 32 idle cores, where 0.5.0 took 1.7 ms.
The fixes of [est-64](bug-est-64-trains-between-the-marks.md) and [est-71](bug-est-71-a-late-train-reads-below.md) had each new area estimate every epoch of nine earlier hours.
That was 25 of its forecast's 35 ms on a busy Xeon, and the benchmark draws 111 such areas a second. The release's [cost check](cost-of-0.6.0.md) had no history, so it missed this.

## Options

| Option | Figures, and why not |
|---|---|
| Only a quicker estimator | A new forecast's workers took 18.5 ms, for 29.6. Taken, but far from enough. |
| Keep the hours' tile weights as bytes, like the marks, with 24 estimates of their own | A trial took 12.3 ms, for 23.0. Its p99 reached 10 s after a start and 14 s on the hour, as nothing fetched those tiles ahead. By estimate they take up to 190 MB beside twelve weeks' 200. |
| Sum the gateway's copies of segments | No new cache, but an hour that is not copied falls back on storage's full estimates. Not built. |
| Every third epoch | It blurs a two-minute train's edges. Not built. |
| Keep only the regions that depart from their marks | A train that is spread over many cells could vanish. It would save about 3% of the gateway's time. Not built. |
| Fit on 130 moments, not 200 | About 3.6% of the gateway's time, but [three real series score worse](learning-drawn-areas.md#the-fit). |
| Work out the outline's sums once a minute | Replayed on 6,000 minutes, it moved ranges' widths by 45%. Not built. |
| **Keep each tile's hours as changes, and correct marks and hours by one sample** | Chosen. |

## The design

- **Tiles' hours are shared by all areas,** in the cache that has their marks. They are kept as changes from epoch to epoch. Halvern's tiles with 14 days take 92 MB in all.
  The cache may now take a third of the heap, not a quarter. From version 7 storage gives eight tiles' whole hour in one call, where it took 30.
- **One sample of at most 24 estimates** corrects the rough sums of marks and hours alike. It takes an epoch between marks only at a level that no mark comes near, such as a train's.
  Each epoch gets the range of the sampled one that is nearest in people.
- **Where the line misses its sample,** the marks are estimated in full, as before, and the epochs between are moved as far as their marks were. So no area estimates whole hours.
- **Of today's 60 marks, 26 are estimated:** the last two hours', and the lowest before. A forecast reads no others.
- **The tiles are fetched ahead:** before the gateway is ready, and for the next hour during this one's second half.

A named place is still read in full, which is cheap. So are a drawn area's earlier *events*, and today's hour while a train is due. Those are not cheap, and are not measured.

`ForecastWorkTest` counts a new area's estimates and its calls to storage. `throng_gateway_forecast_estimates_total` shows the same count on a running gateway.

## What each change gained

The runs are of `throng bench --rough --history 14d --places 300 --board`, on 32 idle cores. Each row has the changes of those above it.

| The gateway | Count p50 | p99 | Its cores |
|---|---|---|---|
| Tiles' hours, and the quicker estimator | 1.99 ms | 88 ms | 1.40 |
| A board that lets the loop read; sliding windows; a larger cache of answers | 1.85, 1.68 ms | 20, 19 ms | 1.35, 1.36 |
| Fewer of today's marks; a sorting network for medians; workers that wake last idle first; a young generation of a quarter of the heap. Also estimator 3. | 1.69, 1.78, 1.59 ms | 19, 16, 16 ms | 1.36, 1.38, 1.37 |
| The same code for reads, at `5a38a14` on another machine | 1.61, 1.34, 1.33 ms | 17, 14, 14 ms | 1.36, 1.22, 1.23 |
| Release 0.6.0, once, between the last two of those | 17,629 ms | 27,558 ms | 4.21 |

**The target of 1.2 cores is missed.** The profile had promised about 8% from the third row, and more from warm workers. None showed in that row, and runs of one commit differ by 11%, and the gateway's memory rose from 1.1 GB to 1.3.
[Tried apart later](cheaper-reads.md#what-each-change-gained), only the sorting network gained, and the wake order and the young generation were deleted.
That row also has other work on the release, and ran on another machine, so a gain may hide a loss. It was not profiled.
Before it, a new area's learning was 29% of the samples: the fit 10, full estimates 10 and rough sums 5. Counting the last hour was 17%, and predictions 14%.

The smaller changes were not run apart in that benchmark. These are their own figures, from a trial on four busy cores or from the profiles of those runs:

| Change | Its own gain |
|---|---|
| The search for trains skips flat stretches | A new forecast took 8.2 ms for 9.0, together with the next row |
| The last hour's series are read from checkpoints, or from their newest value | A new area's newest epoch took 808 µs for 994, and its 20 minutes 4% less. Each series takes up to 40 more bytes. |
| A repeated window counts only its new epochs | A regular 20 minutes took 613 µs of the loop for 744, together with the next row |
| No streams for each predicted epoch | That code was 11% of a board |
| The cache of repeated answers has an eighth of the heap, not a 16th | Reading questions fell from 5.2% of the gateway's samples to 1.9% |

**The tail was the board's.** Netty runs queued tasks until there are none, for up to a second, before it reads its sockets. A batch queued each next item as a task, so no question was read until the whole board was done.
Each item now starts from a timer. A board takes longer for that, since it shares the loop: 240 to 310 ms, for 180.

**Storage's bursts are repair.** One run of 0.6.0 had shown storage at 6.66 cores for 30 s. Sampled every 10 s, the 40 servers took about 0.3 cores, and 210 CPU-seconds once, 20 to 40 s after the benchmark killed one of them.
That fits `MaintenanceScheduler.layoutChanged`, by which each server checks all 336 hours when one is absent. No profile of it was taken. It is left as it is.

## What failed

- Huge pages for the gateway's heap: 1.353 cores with them, and 1.361 without.
- An insertion sort without branches for the fit's medians: 3.1% of the samples, for 3.4%.
- The trial of the sliding window trusted every epoch between its first and last. Where only some had been asked for, others could still be missing, so it now remembers which were whole.
- A profile on three cores, beside 45 servers and the phones, measured only their contention.

## The real series

`./study SeriesStudy` on all six series prints the same tables as in 0.6.0, to the last digit. It treats a series as a named place, whose arithmetic changed only by rounding.
No study scores what changed for drawn areas. `TimetableTest` shows that their trains are still foreseen.
