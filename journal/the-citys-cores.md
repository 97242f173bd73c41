# The city's cores: counts, repair and idle servers

## The problem

`./throng bench --rough --history 14d --places 300 --board` took 2.6 to 2.9 cores. The aims were 1.2 for the gateway, and one for everything. **The first is met, and the second is missed by over two times.**

These runs are on 32 cores of an EPYC, before and after in turn. None waited 15 s for its host, no count failed, and each had 18,000 answers checked.

| | Before (`4f0e905`) | After |
|---|---|---|
| The gateway's cores | 1.34, 1.20, 1.34 | 1.07, 1.03, 1.00 |
| Storage's | 0.74, 0.70, 0.65 | 0.40, 0.41, 0.38 |
| The proxies' | 0.80, 0.71, 0.76 | 0.73, 0.71, 0.73 |
| Million phones a core | 1.39, 1.53, 1.45 | 1.82, 1.86, 1.89 |
| Count p50, ms | 1.69, 1.39, 1.61 | 1.19, 1.18, 1.18 |
| Count p99, ms | 17, 14, 20 | 12, 12, 12 |
| Its p99 in the warm-up, ms | 984, 678, 161 | 569, 528, 455 |

## The account

Profiles are of the same cluster and load on four busy cores of a Xeon, before the changes, with async-profiler in every process. Figures are thousandths of a core.
The floors are estimates for today's arithmetic, with warm caches.

| Gateway, at 1,000 counts a second | Took | Floor | How the floor is counted |
|---|---|---|---|
| The outline's sums, in all passes | 240 | 60 | 111 new areas for each of 1, 120 and 81 epochs; 150 regions; 60 steps of a third of a nanosecond |
| The fit | 150 | 25 | 111 fits of 200 moments, with 350 candidates of 3 ns |
| Rough sums and timetables | 170 | 20 | 200 terms by 840 marks |
| Reading series, and cutting the quadtree | 90 | 25 | 300 terms by 100 changes of 2 ns |
| Predictions | 125 | 50 | 170 a second, of about 10,000 boxes of 30 ns |
| Each epoch's estimate and forecast | 130 | 20 | 45,000 epochs a second, of 0.5 µs as in a heat map |
| HTTP, TLS, plans, JSON and hand-overs | 430 | 200 | What a cached answer takes |
| Collecting and compiling | 130 | 20 | 440 kB are made for a count |
| **All** | **1,470** | **420** | |

It all is computing, or waiting for memory. The kernel has 6%, and no question waits for a disk or, once its tiles are read, for storage.

| Storage, 40 servers and two gateways | Took |
|---|---|
| Polls, probes, rounds and publishing: about eight wakes a second on each server | 160 |
| Scrubbing, and other work off the loop | 55 |
| The JVMs' own threads | 25 |
| The repair after the kill, spread over the measured two minutes (from the runs above) | about 450 |

| Proxies, five | Took |
|---|---|
| Scans and cloaking | 145 |
| The loop: reports, heartbeats and probes, and ticks | 195 |
| Raft and its transport | 90 |
| Compiling, in their fifth minute and in their first | 55 to 240 |

**Storage does nothing for a count.** Its cores were the same with no questions. What looked like a cost of each count was the repair.

## What each change gained

Shares are of the gateway's samples, before and after. They are single profiles, and the changes were not run apart on the quiet machine.

| Change | Gain |
|---|---|
| **A key's questions share their area.** The cache had held an area once for each window, and so by its weights about 1,400 of the benchmark's 3,000 regular questions. Shorter windows now read the longest's sliding counts. | By estimate 6%. With the rows below, the loop and workers fell from 1.39 cores to 1.12; those rows alone had given about 8%. |
| **A timetable follows only the regions that can matter.** Each tile's hour knows how far each region varies within five minutes. One that can't move the area's sum by half a root is taken at its mean. | 4.5% to 1.1% |
| Analogues are selected with no branch on a distance, and a fit's products are worked out once | A warm fit takes 634 µs for 852 |
| A convex outline is swept directly, and only once an object comes near | 2.1% to 0.8% |
| Tiles that are at hand are found with no future, and only one read in 17 tells the cache | 1.8% to 1.2%, with a lazier test for data |
| The runs of tiles in reach of an area are kept, for the crowds in doubt | 1.1% to under 0.6% in forecasts; none in stored windows |
| A tile's marks lie in one array, and a region keeps one column fewer | Not timed alone |
| **A copied segment is compared with a third keeper's digest,** and decoded only if they differ | The repair took 27 CPU-seconds on the Xeon. On the EPYC storage fell by 0.3 cores, or 36 s. |
| Servers are ranked once for a span's upkeep, not three times | That was 8% of the repair's minute |

[Trusting one peer had lost](refill-and-restore.md), because its wrong segment would become two of three copies. With a second server's digest it can't: every copy was decoded, or equals two earlier ones.
Two servers with the same wrong bytes, and sound checksums, would now pass them on. It also costs a call for each segment.

Old and new gateways on one cluster gave the same bytes for 1,500 random closed counts, four heat maps and a board, and the same exact predictions.
Forecasts' values moved by at most 0.02 of a half-range at the 95th percentile. Their ranges' widths moved by -7 to +6% from the 5th to the 95th, and by about a quarter at the 1st and 99th.
I take that for another choice of the 24 epochs that are estimated, but did not show it, and did not score the forecasts against what followed. `TimetableTest` and `ForecastWorkTest` still foresee their trains.

The shortened sums were also compared with the full ones, for 3,000 of the benchmark's new areas in a simulated rush hour of 4 million phones. Between marks they differ by 0.3 roots in the median area, and 0.6 at the 99th percentile.
No epoch differed by 2.5, where a timetable takes 3 for chance. The 91 areas with a train kept 94% of its highest epoch's rise at the median, and 79% at least. Part of that peak was the noise that is now left out.

## A year

A gateway summed the service area's last 92 days in the background, so a first question about a year read nine months of manifests and segments. It now goes back as far as three quarters of the cache of sums hold, which is about 415 days.

These are single runs, on 366 days of 20,000 phones and four servers, all on four cores. Both gateways had gone quiet, and gave the same bytes. The old one was asked second, of warmer servers.

| | Before | After |
|---|---|---|
| The first question about a place, s | 3.4 | 1.5 |
| Then about the service area, s | 9.0 | 0.13 |
| From ready until quiet, s | 45 | 141 |

The sums then fill up to 100 MB of that cache, and whatever other questions push out is summed again each hour.
A question in those first minutes still reads what the sums have not reached.
Six more places took 1.1 to 1.5 s. A third of the gateway's time was their visitors, a fifth their hours' sums, and a fifth compiling. Columns, sums and visitors follow each other, and no larger machine was tried.

## What stands in the way

- **The proxies and idle storage take about 0.9 cores with no question,** which is nearly all of the aim. About half is wakes: heartbeats, probes, polls and ticks, on cold caches.
  Each period is also the time in which a fault is seen, and the fault tests rest on those. None was changed.
- **The gateway's floor is about 0.4 cores, and it takes 1.0.** No method has over 2.5% but the socket's write. A third of the questions draw a new area, and the sums along its outline can't be shared:
  closed answers fix their arithmetic, and keeping each region's users for all areas would by estimate take 400 MB for 20 minutes. Halving the cost again needs a cheaper estimator, and forecasts that learn less.
- **Exact counts** are 2.0, 14 and 0.76 times the best peer's, where 5, 20 and 1.5 were asked. A station's would have to take 310 µs on the Xeon, and a cached answer takes 200.
  Hand-overs and sockets were about a quarter of the three kinds' samples. Reading a small body on the loop would save two hand-overs, but a short text can draw 4,096 vertices.
- **A warm-up's p99 is half a second,** and 1.0 to 1.2 s [with 200 million phones](where-the-time-goes.md). Neither was traced.
- **A city's heat map of an hour** takes 1.9 CPU-seconds, mostly in the estimator, on a key's 12 threads.

## What failed, or was not built

| Tried | Result |
|---|---|
| The whole job with two gateways on four cores | They refused questions. One gateway at a time, beside a steady feed, could be profiled. |
| Comparing two gateways at 400 counts a second each | A count then takes 1.7 ms, and the cache's misses hardly show |
| Huge pages for the heap | 7% less in the loop and workers in one such run, but [none on the quiet machine](timetables-from-tiles.md#what-failed). Not taken. |
| A forecast's three passes of the estimator as one | Passes of 31 and 120 epochs took 3.2 and 7.1%. So a pass's fixed part is under 2%, and half of that is paid only by an area's first. Not built. |
| Today's marks from the earlier days' line | It would save 3%, and misjudge a crowd that no earlier day had. Not built. |

I expected one stage to be worth redesigning. No kind of arithmetic was over a sixth.

## With flows and sheets of places in the build

Three runs each of `74fd6d3b0` and `167f310d4`, in turn, with every answer checked. The host was very busy in the later commit's second run.

| | Before | After |
|---|---|---|
| Gateway's cores | 1.418, 1.186, 1.321 | 0.996, 1.195, 1.200 |
| Count p50, ms | 1.88, 1.42, 1.76 | 1.11, 1.67, 1.41 |
| Count p99, ms | 19.2, 14.5, 28.8 | 11.1, 22.5, 16.1 |
| Million phones a core | 1.36, 1.60, 1.42 | 1.97, 1.68, 1.70 |
| Storage's memory, GB | 6.8 to 6.9 | 6.5, 8.9, 9.0 |

The gateway is at its limit of 1.2 cores whenever the host is busy. Storage's higher memory in two runs was not traced.
