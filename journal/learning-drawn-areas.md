# Learning a drawn area in milliseconds

## The problem

With 84 days stored, a new area's forecast took about 0.2 s of CPU: storage counted it in 420 hours, and the gateway fitted 1,008 moments. The benchmark draws 111 such areas a second.
A ration with a rougher second answer [was a bug](bug-est-61-quick-and-learned-forecasts-differ.md). So every area has to be learned, and that has to be cheap.

The floor for an area's own series is about 100 terms times 5,040 marks, at one multiply-add a cycle: 0.15 ms. A search of 2,100 candidates for each of 200 moments adds about as much.

## Options

| Option | Why not, or why |
|---|---|
| Fixed weights, with no fit | Analogues alone miss the gym's target: 0.85 / 0.73. Not built. |
| Share a tile's analogues or fit among its areas | The real series can't test it, and an area would differ from the place of the same shape. Not built. |
| Keep each region's shared-out users | The sum would be exact but for the lean. It would take about 600 MB for a city. Not built. |
| Fetch whole blocks, with the call that there was | A first area would wait for its whole partition. Not built. |
| Keep tiles' weights, and estimate every mark in full | About 10 ms an area, by estimate. It is kept for the areas that need it. |
| **Keep tiles' weights, sum them, and correct the sum by 24 full estimates** | 0.5 ms. |

Storage gives a tile's subtree weights at an hour's twelve marks. The gateway keeps them by hour of the day, a byte for most, so the next hour needs only one more set.
A set of Halvern's, with 4 million phones, is 32 MB. It is read from 560 MB of segments, in 2.6 CPU-seconds on storage and 0.6 on the gateway.
Today's marks come from the same tiles, and are all estimated in full. Named places, very large areas and events are still counted by storage.

## The sum and its line

These are root mean square differences from the full estimates, in roots, over 297 of the benchmark's areas. The estimates' own change in 15 minutes is 0.79 at the median.

| | Median area | 95th percentile |
|---|---|---|
| The sum alone | 0.38 | 1.25 |
| With the line | 0.25 | 0.76 |
| Its change in 15 minutes | 0.19 | 0.52 |

The table leaves out nine areas whose line missed its own sample by more than chance. Those are estimated in full. That choice follows from the area and the stored counts, so every gateway makes the same.

## The fit

| Moments | Gym, error | Its range holds | Dodgers, error | Hangzhou, error |
|---|---|---|---|---|
| 1,008 | 0.80 / 0.69 | 93% / 86% | 0.79 / 0.61 | 0.53 / 0.34 |
| **200** | 0.81 / 0.69 | 92% / 86% | 0.80 / 0.62 | 0.53 / 0.35 |
| 130 | 0.81 / 0.70 | 91% / 85% | 0.80 / 0.62 | 0.54 / 0.35 |
| 130 up to 15 minutes, and 300 beyond | 0.81 / 0.69 | 91% / 86% | 0.80 / 0.61 | 0.54 / 0.35 |

Horizons beyond 15 minutes are fitted on first use. The number was chosen on all the series, so none is held out for it. With fewer moments the prior first widened every range by 6 to 11%. Each moment now counts for the neighbours that it stands for.

On one warm thread, with 200 moments, the sum took 0.33 ms, the 24 estimates 0.17 and the fit 1.4. Three changes to the fit were dropped: testing the level first (1.5 ms), working out a column's distances before comparing them (1.5 to 1.6), and a median without branches (1.3).

## The board

The warm-up now asks about places, and learns some areas. Places share the summaries of the marks.

A board's places are summed on the loop, and then each is handed to a thread for its prediction. [Handing the sums over too had failed](city-with-history.md#the-gateway).
A trial takes them along with the prediction, in the same hand-over, and learns in each key's turn. It is `retired/board-side-by-side.patch`, and **not in the release**. These changes were not measured apart.

## On a quiet machine

Single runs on 32 cores, with 40 storage servers and 300 places. The second column includes that trial, so the release itself has not been timed.

| | Before (`6aa3ee5`) | After |
|---|---|---|
| A board, with 14 days: median, and the first | 210 ms; 7.5 s | 140 ms; 2.8 s |
| Count p99 beside it | 91 ms | 22 ms |
| The city with 90 days: cores of storage and gateway | 0.43, 1.01 | 0.28, 1.51 |
| Its count p99 | 12.5 ms | 29 ms |
| The gateway's allocation | 370 MB/s | 500 MB/s |

The city's first column is [an earlier run](city-with-history.md#at-full-size), in which most forecasts were quick ones. On a gateway that had skipped its warm-up, 42 new circles on tiles that were mostly unread took 13 to 176 ms, but for the first, at 859.

Learning was 27% of the gateway's CPU, counting recent epochs 18%, predictions 9% and reading questions 6%. The loop was half busy, and five collections a second stopped it for 6 to 14 ms.
The patch also fits on 130 moments, takes long sums and today's marks off the loop, and lets blank quarters share one array. What those gain has not been measured.

## What is left

- The gateway misses its share of one core by far, and the rest of its profile is flat.
- A country's tiles don't fit in the default heap. An area on tiles that were pushed out costs storage about what it did before.
- Places and unread tiles are learned in one queue for all keys, so a first board delays another key's new area.
- Tiles are shared among keys. So the time that an answer takes can show that somebody asked near there in the last half hour.
