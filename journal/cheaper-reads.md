# Cheaper counts, boards and watches

## The problem

With [forecasts from shared tiles](timetables-from-tiles.md), the city's gateway still took 1.2 to 1.5 cores, a board 230 to 410 ms, and [counts failed as it warmed up](bug-api-9-counts-fail-as-a-gateway-warms-up.md).
The aims were one core for the whole city, a board in 50 ms, and 100,000 places watched. **None of those three is met.** This entry has what was gained, and what stands in the way.

Local figures are of a cluster with 4 million rough phones, 14 days and four storage servers, all on three busy cores of a Xeon. Two gateways got the same questions side by side, and their bytes were compared.

## Where a count's time goes

These are shares of the gateway's samples under the benchmark's questions, at 1.4 ms each, before the changes below.

| Stage | Share | |
|---|---|---|
| A new area's learning | 31% | The fit 9.5, rough sums 5.9, full estimates 6.9, timetables 2.3, finding tiles 2.5 |
| Stored epochs | 14% | The outline's sums 7.5, ranges 2.5 |
| Predictions | 9% | |
| The rest of a forecast | 8% | Half is the last five minutes' estimates |
| HTTP, TLS, plans, JSON and hand-overs | about 28% | No method has over 3% |
| Compiling and collecting | 9% | |

A ninth of the questions, the forecasts of areas that nobody has drawn before, take about two fifths. Nothing in those is shared among areas any more, and their loops wait for memory more than they compute.
So the rest is a few percent at a time, or a forecast that learns less.

## What each change gained

| Change | Gain |
|---|---|
| The newest epoch is estimated once for a forecast, not twice. The estimator's regions are new objects, which skips the collector's barriers. Searches of keys have no branches. Timetables keep their lists, and skip slots that can't hold a train. | 3 to 4% together, where the profile had promised 9. They were not timed apart. All of 31,000 answers kept their bytes. |
| Counts with no outline leave its 19 columns unmade | Not timed alone |
| A board's places go to the threads eight at a time | See below |
| The places' block is fetched once an epoch, for all boards and watches | `BoardWorkTest`: a board of 100 made 16 or more calls an epoch, and now makes one |
| [A period's heat map by tile](heat-maps-by-tile.md) | A third of the CPU for a day, and all of it on the threads |

**Kept: the sorting network for medians.** Learning 14 days of marks in process took 1,041 to 1,156 µs with it, and 1,409 to 1,506 with a sort. That is about 3% of the gateway.

**Deleted: workers that wake last idle first.** The workers took 905, 853 and 835 µs a count with it, and 895, 853 and 840 without.

**Deleted: a young generation of a quarter of the heap.** The collector took 43, 41 and 38 µs a count with it, and 49, 47 and 51 without, which is half a percent of the gateway.

## What failed, or was not built

| Tried | Result |
|---|---|
| The JVM's default inlining, and no safepoints in counted loops | 2 to 3% less in the loop and workers, and twice the compiling |
| Slower timers in an idle JVM | All its timers take 0.11 ms a second, so 40 servers could save at most 0.004 cores. They are diagnostic options, and were left. |
| Followers that probe storage every 30 s, not 3 | A study measured 0.016 cores. A bad link would be named up to 27 s later, so it was not taken. |
| One pass of the estimator for today's marks and the earlier days' sample | A pass's fixed cost is about 1.6% of the gateway. The two are cached for different times, so it was not built. A new area now takes three passes, for four. |

## The city

`./throng bench --rough --history 14d --places 300 --board`, on 32 cores of an EPYC, before and after in turn. The host was busy, and the last row says how long the machine's cores waited for it.

| | Before (`b57f955`) | After (`5b85766`) |
|---|---|---|
| The gateway's cores | 1.49, 1.39, 1.44 | 1.38, 1.47, 1.32 |
| Count p50, ms | 2.21, 1.71, 1.72 | 2.02, 2.47, 1.79 |
| Count p99, ms | 22, 16, 94 | 19, 322, 45 |
| Failed in the warm-up | 3,146, 211, 0 | 0, 0, 0 |
| Failed afterwards | 0, 0, 0 | 0, 386, 0 |
| A board, ms | 410, 375, 360 | 189, 212, 173 |
| The first, s | 7.9, 3.7, 2.2 | 0.7, 0.4, 0.9 |
| Waited for the host, s | 760, 13, 505 | 38, 290, 189 |

The boards' gain is clear. The cores' is within the noise, and the code of "before" took 1.22 to 1.36 on another day. The tail may be worse, and these runs can't tell.
The places' shared block and [more readers of bodies](bug-api-9-counts-fail-as-a-gateway-warms-up.md) came after them, and are not measured.

## Boards

Handing each place to a worker [had failed before](city-with-history.md#the-gateway), since the hand-overs cost more than they shared. `GroupingWorker` hands over all the steps that one turn of the loop has reached, up to eight.
The loop's part of a board fell from 38% of its samples to 15%. A key's counts go the same way while it has a backlog.

A place still takes about 1.1 ms: its forecast 20%, its prediction 23%, its stored epochs and visitors 17%, `usual` 7%. The loop's 15% is about 55 ms of plans and cache look-ups, and the benchmark's counts leave it half of its time.
So 50 ms needs one plan for all places, and each place's last 20 minutes kept from epoch to epoch. That was not built.

## Exact answers

`"estimate": false` skips the outline's sums, the ranges and the forecast. Beside the full answer in `PeerBenchmark`, it made a station's series 1.4 to 1.6 times as cheap, a district's 2.6 to 2.8, and a prediction 2.5 to 2.7.
Both had their series in columns, whose own gain was not timed. [The targets are still missed](earlier-comparisons.md), each by about half.
An exact count still takes about 0.65 ms, and was not profiled. It works out entries and each epoch's peak, which the other databases are not asked for. Storage still adds the outline's sums to what it counts.

## Many places

A watch of the present of 9,325 places took 1.1 to 1.4 s of CPU an epoch, and its event came 2.6 to 3.6 s after the epoch's end. That is 0.13 ms a place, so 100,000 would take 1.3 cores with no forecast.
Three things keep the limit at 10,000, and forecasts in a watch at 1,000:

- A place's id has 16 bits in the proxies' tables.
- Places are in the catalog, which the ledger decides whole, in at most 4 MiB.
- What a place has learned takes up to 40 KB, and a gateway keeps 3,200.

## The rest of the city

The proxies take 0.7 cores and storage about 0.3, which is the one core before any question. The kill adds about 200 CPU-seconds.
The dead server held about 430 segments. Each new copy is decoded in full and checked against the signed manifests, with no optimizing compiler. That would explain it, but no profile was taken.

[A later entry](the-citys-cores.md) has that profile, and the first question about a year.
