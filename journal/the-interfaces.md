# Every interface, against 0.7.0

## The problem

The benchmarks ask what was tuned for them, and [a heat map had become twenty times slower](bug-ops-73-faults-of-the-benchmark-and-demo.md) unnoticed. So each interface was timed on a small and a large input that none of them uses.

The cluster had 1.5 million rough phones of Port Ansel, with seed 77, eight days of history, 1,000 places, three proxies and four storage servers. Release 0.7.0 wrote it and ran first, and 0.8.0 then opened it. Both had a feed, and 14 cores of a Xeon.
Each had first been asked the same kinds of question about other ground and hours. Release 0.7.0 had also run for 15 minutes longer, so its last 20 minutes had more data.

## Measured

Each figure is the median of three questions, in milliseconds, in one run. *Again* is the same question with other white space, which misses the cache of whole answers. CPU is the gateway's and storage's, for the first asking.

| | 0.7.0: first | Again | CPU | 0.8.0: first | Again | CPU |
|---|---|---|---|---|---|---|
| Count, past: 150 m for 10 minutes | 11 | 7 | 10 | 11 | 8 | 20 |
| Count, past: 2,000 vertices for 3 days | 829 | 11 | 2,990 | 540 | 12 | 3,060 |
| Count, predicted: 300 m for 10 minutes | 34 | 15 | 70 | 10 | 9 | 20 |
| Count, predicted: 6 km for an hour | 38 | 28 | 150 | 33 | 12 | 170 |
| Series: a place's 6 hours by 5 minutes | 10 | 5 | 20 | 10 | 4 | 20 |
| Series: 2 km's day by the minute | 83 | 87 | 270 | 92 | 180 | 290 |
| Board: 20 places | 28 | 25 | 120 | 22 | 20 | 70 |
| Board: 1,000 places | 616 | 589 | 1,710 | 328 | 214 | 2,030 |
| Batch: 10 areas now | 12 | 9 | 40 | 7 | 7 | 10 |
| Batch: 500 areas' hour | 369 | 352 | 1,830 | 241 | 260 | 1,310 |
| Watch, first event: a place | 4 | 4 | 0 | 5 | 5 | 0 |
| Watch, first event: 1,000 places' alerts | 14 | 15 | 30 | 19 | 19 | 40 |
| Heat map: 2 km now | 11 | 11 | 10 | 14 | 12 | 30 |
| Heat map: the city in 15 minutes | 379 | 372 | 760 | 370 | 340 | 680 |
| Heat map: 4 km's day | 1,874 | 1,862 | 7,970 | 1,078 | 18 | 6,460 |
| Heat map: the city's 3 hours | 1,439 | 1,514 | 7,300 | 790 | 31 | 6,480 |
| CAMARA devices: 400 m now | 4 | 4 | 10 | 4 | 4 | 10 |
| CAMARA devices: 3 km for 2 days | 133 | 4 | 620 | 170 | 5 | 940 |
| CAMARA density: 1 km, an hour | 31 | 28 | 140 | 30 | 22 | 160 |
| CAMARA density: 4 km, a day | 498 | 15 | 3,750 | 525 | 19 | 4,580 |
| Export: a place's week as CSV | 26 | 6 | 100 | 29 | 6 | 160 |
| Export: 1,000 places' day as CSV | 1,790 | 274 | 7,570 | 1,065 | 162 | 5,780 |
| Live layer: 1,000 places now | 17 | 4 | 70 | 19 | 5 | 70 |
| Live layer: 10 km's last 6 hours | 2,615 | 2,731 | 11,850 | 1,494 | 116 | 10,090 |
| Flows: one pair, 2 hours | 18 | 17 | 20 | 21 | 26 | 20 |
| Flows: all pairs by the hour | 29 | 22 | 30 | 23 | 26 | 40 |
| Dwell: all places | 11 | 20 | 20 | 34 | 31 | 30 |
| `throng --version` | 551 | | | 651 | | |
| `throng count` | 626 | | | 1,138 | | |
| `throng status` | 1,343 | | | 1,365 | | |

Every closed answer had the same bytes in both releases. Flows are of [the guide's afternoon](../docs/guides/flows.md) with 300,000 phones, on cores that were shared.

**The worst gap was a period's heat map that is asked again,** which is fixed below. The large questions' other gains are mostly [more threads for a key](the-gateways-costs.md#what-each-change-gained): 10 on these cores, for 4.
A few rows are slower, and were not traced. `throng count` took 1,253 and 1,075 ms in an earlier pair of runs, so that row is noise. CAMARA's large questions took a fifth to a half more CPU.

**The slowest that is left is a period's first map,** at about 1.7 µs for each cell and epoch. Two fifths of that is the outline's sums, and two fifths each epoch's estimate. Closed answers fix both to the bit.
The run also found that [Port Ansel could not be simulated](bug-ops-75-port-ansel-could-not-be-simulated.md).

## Heat maps that are asked again

`CellMeanCache` keeps each cell's sums for each hour, and for the steps within it. So a map that moves on by an hour counts one, and one that is panned counts only the blocks that have a new cell.
Each key has its own entries, and is charged as before, so [neither speed nor cost](bug-leak-56-an-answers-speed.md) shows another's questions. It takes at most a 16th of the heap, within the gateway's account.

It keeps nothing of a map that would fill half of it, nor an hour that is cut between the slots, since such cuts move with every epoch.

| Option that lost, on paper | Why |
|---|---|
| Keep whole answers | A live layer of the last six hours would miss once an hour, for all six. |
| Keep tiles' weights, for all keys | The estimator is four fifths of the work, and would run again. |
| Keep a block's sums together | Blocks follow the view, so any pan would miss them all. |
