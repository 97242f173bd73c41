# Measuring against other databases

The aim was 5 times the best other database's counts a CPU-second for Q1 and Q2, with half its p99, and twice for Q3.
[docs/comparison.md](earlier-comparisons.md) has the method and the result.

## Making it a fair race

All get the objects that Throng's cloak released, in the grid's integer units, so answers must agree to the thousandth that
Throng prints. They did, for every question that two of them were asked. The others are spared the rest object, whose box
covers the city and would defeat their indexes. They get SQL with literals; prepared statements were not tried.

## The first run

It shared its cores with a second 40-server cluster, so it is a guide only. Counts a CPU-second:

| | Q1 | Q2 | Q3 |
|---|---|---|---|
| Throng, newest hour | 717 | 441 | 26 |
| Throng, compacted hour | 162 | 98 | |
| The best other | 232 | 22 | 474 |

**Q3 was the worst gap, and the index was not the cause.** In a profile of the gateway, predicting took 10% and writing to
sockets 32%. The benchmark gave the window in absolute times. Under the feed clock a gateway can't tell from the time of day
whether such an epoch has just been acknowledged, so it asks all 40 servers first. Such questions now share a round; see
[following-storage.md](following-storage.md#predictions-under-the-feed-clock). The benchmark now asks `now` to `+15m`, which is what Q3 means.

**Q1 was measuring the compiler.** One client asks about 10,000 questions in 30 s, and after a few thousand the JIT compiler
still had a third to a half of the gateway's CPU. After a longer warm-up, what was left is flat: reading the
question 20%, writing the JSON 17%, the index 6%, sockets 15%.

So both gains came from changing the benchmark, and none from changing the servers. It was also uneven: Throng had 8 clients
for 40 s, and the others one for 2 s. Now all get one client for 30 s, and take turns in three runs.

## Q1 in a compacted hour

It was 1.2 times the best other. Profiled with async-profiler after the warm-ups, a count took 0.8 ms in the gateway and 2.3 ms in the 40 storage servers,
idle work included. In ten of those servers:

| | Share of CPU |
|---|---|
| The JIT compiler | 69% |
| Decoding the area and cutting the grid with it | 4% |
| Counting in the segment | 1% |
| The rest: calls, threads, long polls, scrubbing | 26% |

An hour has 48 copies of partitions, and questions take turns among the three homes. Each JVM so sees a few percent of
the questions, and compiles the same code for itself. Without the compiler a count would take about 1.5 ms, and the target
needs 0.9 ms, which the gateway nearly used alone. So no tuning of storage could be enough.

Two changes were built, and measured apart and together on 6 cores: 30 s of warm-up, then 8 s twice, by one Python client with
areas scattered round the centre. These runs did not check answers; tests and the benchmark do.

| Who counts | Storage's compilers | Counts a CPU-second | Storage, ms | Gateway, ms |
|---|---|---|---|---|
| Storage | both | 177, 221 | 4.2, 3.5 | 1.5, 1.1 |
| Storage | the first | 266, 380 | 2.4, 1.8 | 1.4, 0.8 |
| The gateway, from segments that it fetches | both | 1,718, 1,817 | 0.21, 0.19 | 0.37, 0.36 |
| **The gateway** | **the first** | 1,670, 1,594 | 0.16, 0.14 | 0.44, 0.49 |

The whole hour is 13 MB, so it is cheaper to move the data once than the question every time. What storage still uses is idle
work, which is why it keeps [the first compiler alone](node-processes.md#storage-without-the-optimizing-compiler).
For the first two rows on today's code, set `HistoryReader.MAX_SPANS_HERE` to 0.

A gateway fetched a segment after 16 questions that needed it. Fetching at the first would move a megabyte for every stray question.
Fetching single pieces would keep a call in the path of each new tile, and was not built.

**This helped only where questions return to the same few hours**, which is the benchmark's case, with the other databases holding
that hour in memory too. Q1 spread evenly over a week still went to storage, and gave 195 counts a CPU-second, until the copies
[moved to the gateway's disk](old-hours.md).

## Q3's margin

With the even warm-up and a quieter machine, PostGIS gave 620 to 830 counts a CPU-second for Q3, where it had given 458. Throng's lead
fell from 3.9 times to 2.4 to 3.0, and in the first of three runs its p99 was twice PostGIS's.

## Feed

One thread split the CSV and parsed its fields. It had 56% of the command's CPU outside the compiler, and the sending thread
26%. Splitting, 22%, now has its own thread. In alternating runs, ten million rows took 9.6, 10.7 and 11.7 s, against 12.8 and
11.5 s before. That gain is not much more than the noise, and the target of 10 s was met once in three. The profile's other
large parts are the compiler (over a quarter of all CPU), collections that stop every thread (8%), and loading classes (4%).

## Long questions

A district over 91 days took 2.7 s. The guess was that servers could not keep enough segments open. But the gateway kept only three
weeks of epoch summaries, so each such question pushed out its own, and it asked a second server after 40 ms for a call that takes
longer than that. It now keeps 92 days, and waits 40 ms for each hour in the call.

The first long question after a start cost 15 CPU-seconds in storage, as every server loaded its geometry code at once. A server
now asks itself one question when it first has a segment, and a gateway warms up too.

| A district by the hour, ms; old and new in turn | Release 0.1.0 | Release 0.2.0 |
|---|---|---|
| 7 days, 4 million phones, 40 servers, 32 idle cores: the first | 958, 1,084, 1,076 | 270, 276, 283 |
| The same: median | 39, 38, 38 | 29, 29, 28 |
| 91 days, 20,000 phones, 4 servers, 3 shared cores: the first | 6,729, 6,010, 6,871 | 2,935, 3,125, 2,663 |
| The same: the second | 3,265, 3,119, 3,629 | 573, 633, 522 |
| The same: median | | 276, 391, 301 |

The week was loaded by `bench-history`. For the 91 days, one loaded hour's files were copied under new dates.

The first question still missed 200 ms, until [gateways rehearsed long questions](cold-gateway.md#the-first-long-question).
In a warm 91-day question, the largest parts were summing segments in storage (33% of its
CPU) and adding each epoch's rest object in the gateway (28%, since made cheaper).

## Release 0.3.0, and what became of its lead

Counts a CPU-second in three runs, with p99 in brackets, on 6 shared cores and with no prepared statements:

| | Q1 | Q2 | Q3 |
|---|---|---|---|
| **Throng, newest hour** | 2,903, 2,552, 2,212 (1.6) | 519, 585, 779 (5.8) | 1,207, 1,479, 1,609 (3.5) |
| **Throng, compacted hour** | 2,494, 2,670, 2,172 (1.6) | 591, 581, 857 (5.5) | |
| PostGIS 3.3, GiST, 1 thread | 178, 182, 167 (16) | 1.5, 1.4, 1.7 (1,486) | 488, 514, 611 (4.2) |
| PostGIS 3.3, GiST, 8 threads | 90, 78, 75 (35) | 1.0, 1.0, 1.1 (561) | 568, 480, 562 (4.2) |
| PostgreSQL 15, B-tree, 1 thread | 373, 236, 277 (11) | 1.4, 2.5, 2.5 (1,306) | |
| PostgreSQL 15, B-tree, 8 threads | 275, 244, 292 (11) | 1.6, 1.9, 1.9 (429) | |
| DuckDB 2.0, 1 thread | 308, 216, 213 (8.8) | 16, 24, 27 (119) | 86, 97, 103 (16) |
| DuckDB 2.0, 8 threads | 114, 117, 104 (7.4) | 16, 20, 18 (23) | 51, 47, 45 (20) |
| Newest hour against each run's best other | 7.8, 10, 7.6 times (0.24) | 32, 24, 29 times (0.25) | 2.1, 2.9, 2.6 times (0.88) |
| Compacted hour against each run's best other | 6.7, 11, 7.4 times (0.28) | 36, 24, 32 times (0.27) | |
| Target | 5 times (0.5) | 5 times (0.5) | 2 times |

The ratios are now 1.7, 5.3 and 0.2 ([the comparison](earlier-comparisons.md)). An hour has 10.8 million objects, not 36.9, which with prepared statements made the others 1.7 to 3 times as fast.
Throng became about a third as fast. Its answers now carry an estimate for each epoch, and a forecast; no profile of these runs says how much of the loss is theirs.
PostgreSQL's parallel workers lost on CPU in every run but one, so those rows are no longer run.

### Q1 spread over a week, on that release

```sh
taskset -c 0-5 ./study WeekBenchmark      # about 40 minutes, and 30 GB of disk
```

The same hour is stored 168 times, in Throng with a proxy's calls. Each question is about a random one of them. DuckDB has one thread and a file
for each hour, and is told which to read. There is no warm-up: the two take 12 turns of 8 s each. All 13,734 answers that both gave agreed.

| Counts a CPU-second (p99, ms) | Turn 1 | 3 | 5 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|
| **Throng** | 160 (9.8) | 205 (9.5) | 627 (4.2) | 1,325 (2.2) | 1,858 (1.4) | 1,469 (1.8) |
| DuckDB 2.0 | 55 (40) | 139 (22) | 134 (27) | 182 (15) | 241 (8.4) | 185 (10) |
| Times | 2.9 | 1.5 | 4.7 | 7.3 | 7.7 | 7.9 |

- The target of 5 times is met only once the gateway has copied most of the week, after about 16,000 questions. It starts again after a restart.
- A gateway has room for 13 days of this city. Questions spread over more mostly go to storage, and should cost what the first turns do.
- PostgreSQL was not run, since a week of its tables would not fit. The last three turns are at least 3.5 times its best figure for one hour.

[old-hours.md](old-hours.md) has the profiles.

