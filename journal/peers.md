# Measuring against other databases

The aim was 5 times the best other database's counts a CPU-second for Q1 and Q2, with half its p99, and twice for Q3.
[docs/comparison.md](../docs/comparison.md) has the method and the result.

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
