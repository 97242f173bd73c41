# Earlier benchmarks

Up to the section on 0.7.0, these runs are from before release 0.5.0, and were not repeated on it. [Benchmarks](../docs/reference/benchmarks.md) has the machine and the method.
Unless a run says otherwise, it had five proxies, 40 storage servers and a gateway.

## A city, on `060c6a6`

Every gate held, and the 180 checked answers were right.

- The nodes have run for only three minutes, and may still be compiling. The run ends before the dead server's share is copied.
- In the load's first 20 s, counts took up to 10 s, while the gateway read the past.

A board of all 300 places took a median of **249 ms, against a target of 100**, and the very first took 10.6 s. That is four boards, from
`--history 14d --board --counts-per-second 100 --fault none --warmup 60s --duration 40s`, on 16 cores beside another cluster.
[The journal](city-with-history.md) has the profiles, and release 0.4.0's figures with no history.

## A country on separate machines

100 million rough phones and 10,000 named places, on separate virtual machines: 8 proxies and a gateway of 8 cores each, 6 storage servers of 2, and five machines of phones. The leader
and a storage server were killed as an epoch was sealed. One run of each length, on `0e92788`, with log lines added to time the sealer. Today's phone tables have not been run this way.

```sh
throng simulate --dir feed --city country --rough --phones 100000000 --processes 4 --start TIME --machines 5 --machine N
throng bench --dir operator --questions-only --city country --rough --phones 100000000 --warmup 40s --samples 20
```

| | 260 s | 31 minutes |
|---|---|---|
| Reports served, the sparse and inaccurate aside | All | All, of 16 billion |
| Epochs with `coverage` under 1 | None | None |
| Phones counted, worst epoch | 99.8% | Not measured |
| From an epoch's end until storage has it: before the kill; after; slowest | 2.8 s; 3.5 s; 5.2 s | 2.9 s; 3.6 s; 5.3 s |
| Count p99 at 1,000 a second | 16.6 ms; none failed, and the 60 checked were right | Not measured: the run was ended before `bench` had checked its answers |
| Cores: proxies, storage, gateway | 7.9, 0.09, 0.71 | |
| Largest proxy | 6.5 GB | 6.6 GB |

An epoch's first report waits 10 s more than that, so **the slowest just misses the promised 15 s**. Five proxies of 8 cores shed up to 11% around the kill, and five of 4 cores can't keep up.
The time goes into [the scan](tables-in-place.md#what-it-costs), which runs on two proxies for each phone.

## An overload

`overload.py` puts three proxies, four storage servers and two gateways on one core, with the quick compiler only. Other work kept the machine busy, so that core's speed varied.
It is one run. New phones are dear, so the rate rises for several epochs.

| Load, in millions | Epochs | Counted: mean, least | Most within 15 s | Slowest verdict | Epochs over 15 s |
|---|---|---|---|---|---|
| 6, then 44 | 10 | 3.9, 2.9 | 2.9 | 47.3 s | 7 |

Every epoch was sealed, the leader stayed, and every report was counted or shed. [The journal](overload.md#at-100-million-phones) has 100 million phones.

## The targets for real feeds

| What | Target | Result | Method |
|---|---|---|---|
| Rough phones counted in each epoch | 99% | 99.8% by the library; 99.4% or more by CSV and JSON | `bench --rough`; [5,000 phones each way](late-reports.md) |
| `coverage` under overload, a dead feed or a takeover | Within 0.02 | Met in `PromisesIT`. It is unknown for a carry after shedding eases. | [`chaos`](../docs/promises.md#the-fault-run) |
| Service area | 5,000 km, widened by `set` | Met | `LargeServiceAreaTest`, `SetIT` |
| The country for an hour | All gates; countable in 13 s | **Missed**: 15.3 s, and half an hour | Above |
| 400 million phones; twice the proxies, to 24 | All gates; 1.8 times | Not run | |
| Offered twice its capacity | 90% of the peak within 15 s; normal an epoch after | 97% within 12.4 s, with the capacity set by hand; the first epoch after is still shed | [Shedding](shedding.md) |
| A site of three lost | Nothing lost; 14 s | Nothing lost; 13.6 s | [One machine, 300,000 phones](sites.md) |
| Slow and thin links, on the leader or a follower | 13 s | 11.6 s | `FreshnessIT`, with 30,000 phones |
| A rolling restart without `drain` | Nothing lost | Nothing lost; 11.5 s | The same |

## Release 0.3.0 under other loads

These were measured on release 0.3.0 (`af02e1a`) or before, with punctual phones, and not again since. [The journal](first-version.md#release-030-against-it) has 40 million phones with the fault.

### More phones, and fewer cores

| Run | Options | Cores | Count p99, ms | Countable p99, worst, s | Largest proxy, storage server, MB | Gates |
|---|---|---|---|---|---|---|
| Servers on 4 cores; nodes paused, not killed | `--server-cpus 0-3 --fault pause` | 1.06 | 6.2; after the fault 6.1 | 12.2, 12.8 | 478, 135 | held |
| Stadium surge on 4 cores; no fault | `--server-cpus 0-3 --scenario stadium --stadium-share 0.5 --fault none` | 0.97 | 6.8 | 11.3, 11.5 | 466, 136 | held |
| 40 million phones; no fault | `--phones 40000000 --fault none --warmup 70s --duration 40s` | 2.03 | 9.2 | 11.4, 11.6 | 852, 141 | held |
| 100 million phones, twice | `--phones 100000000 --warmup 80s --duration 50s` | 3.58, 3.52 | 10.2, 9.5 | 13.9, 14.4 | 2,340, 133 | held |
| The same on 16 cores of a busy machine | | 5.83 | 92 | 28.6, 29.1 | 5,207, 147 | **missed**: 90% counted |

The first three rows are single runs on 16 cores, with other work on the rest; the first two had `--warmup 90s --duration 60s`. Where a row ran twice,
a lone figure is the worse.

- **In the surge, the busiest proxy used 1.32 times the mean** (target 1.3). It is the leader, and over half of its extra CPU is
  [Raft's heartbeats](proxy-cost.md#the-leader-in-the-surge). The busiest storage server used 1.58 times the mean (target 2).
- **100 million is near the limit.** The slowest report has under a second to spare. When the servers and the simulated phones shared
  16 cores of a busy machine, two epochs lost half of their reports as `unavailable`. Every answer was still right.
- **A gateway that is asked from the cluster's first epoch** meets that load cold, and is seconds behind at first. It [warms up](../docs/reference/api.md) only once there is data.

### An hour

`./throng bench --server-cpus 28-31 --warmup 20m --duration 40m --samples 1000`, with the drivers on four other cores, and other work on the rest.
It ran on `f5ec938`, which differs from the release in the gateway: its copies of old hours, its warm-up and two small savings.

| Cores | Phones a core | Count p99; after the fault | Countable p99, worst | Answers checked | Gates |
|---|---|---|---|---|---|
| 0.90 | 4.46 million | 6.4 ms; 5.8 ms | 11.2 s, 12.7 s | 6,000 of 2.4 million | held |

| Largest node, resident MB, at minute | 10 | 20 | 30 | 40 | 50 | 60 | Highest |
|---|---|---|---|---|---|---|---|
| Storage server | 131 | 132 | 132 | 142 | 142 | 142 | 150 |
| Proxy | 451 | 452 | 453 | 453 | 469 | 469 | 528 |
| Gateway | 644 | 1,030 | 1,078 | 1,180 | 1,181 | 1,182 | 1,240 |

The fault comes in minute 42, and four proxies then share the work of five. The gateway fills its 1 GB heap with the last hour and its caches.

### More machines

These are virtual machines joined by tunnels that use their cores. Their processors differ by up to a factor of two.
[The journal](scaling.md) has each tier's load, and what limits each size.

| One-core proxies, each on a machine | 3 | 6 | 12 |
|---|---|---|---|
| Million reports a second, once warm | 5.2, 5.4, 5.0 | 9.1, 8.6, 7.2 | 13.8, 14.0, 12.9 |
| Median against the size before (target 1.7) | | 1.67 | 1.60 |

That is `simulate --phones 40000000 --duration 300s` under the feed clock, on `ed0ebea`, over its last 15 epochs. Nothing was lost. The slowest
machine sets the pace, since each has an equal share of the shards.

| One-core storage servers, two-core gateways, each on a machine | 10, 1 | 20, 2 | 40, 4 |
|---|---|---|---|
| Most counts a second with p99 within 20 ms | 1,353, 2,034, 1,578 | 3,675, 3,321, 2,984 | 5,402, 6,000 |
| Median against the size before (target 1.7) | | 2.1 | 1.7 |

That is `bench --dir operator --feed feed --find-peak --warmup 90s --duration 150s --samples 50` at 4 million phones, on release 0.2.0. It measures the
gateways, which hold the last hour.

| The brief on 48 machines, one run each | Result |
|---|---|
| 40 million phones and 1,000 counts a second, no fault, on release 0.2.0. 5 proxies (2 cores; one has 4), 40 storage servers (1), 2 gateways (2) and the movers (8) each have a machine. | All gates held: 2.50 cores in all, count p99 18.4 ms, countable p99 11.6 s. |
| 4 million phones and the stadium, under faults | See [the journal](fault-testing.md#the-runs-of-release-030). |

## Builds between 0.6.0 and 0.7.0

These runs were made while release 0.7.0 was being built, on a virtual machine with 32 AMD EPYC cores and OpenJDK 17. Bold figures miss their targets.

### A country on eight cores

Eight cores serve 40 million rough phones, whose reports may be late, lost or poor. The target of 100 million is missed: no run of 50 million or more was served in full.
Five proxies, 12 storage servers and a gateway share the cores, with 10,000 named places. Release 0.6.0 and `1a2beed63` ran in turn.

```sh
./throng bench --rough --city country --phones 40000000 --storage 12 \
  --server-cpus 0-7 --warmup 130s --duration 50s --samples 3   # 4 minutes
```

| Three runs | 0.6.0 | Now | Target, at 100 million |
|---|---|---|---|
| Seconds for which the cores waited for their host | 523, 245, 1 | 170, 1, 54 | |
| Reports served, % | **77, 96**, 100 | **51**, 100, 100 | 99.5 |
| Million phones a core, where all were served | **10.1** | **13.4, 11.4** | 25 |
| The proxies' CPU for a report there, ns | **863** | **667, 789** | 360 |
| Their resident bytes a phone there | **502** | **504, 504** | 500 |
| Count p99, ms | **676, 48, 27** | **25**, 12, **45** | 20 |
| The slowest report to be countable, s | **14.8, 15.4**, 12.6 | 12.1, 12.3, 12.3 | 14 |
| The kill's epoch until countable, s | 5.4, 6.1, 3.3 | 2.8, 3.0, 2.9 | |

No count failed, and every checked answer was right.

**A cold cluster sheds at this size.** Two runs were whole from their fifth and fourth epochs, and their slowest verdicts took 16 and 22 s. The other [stayed half shed](../README.md#known-issues) on idle cores.
[The journal](a-hundred-million-phones.md) has what stands in the way.

### A city

This has 4 million phones, two weeks of history, five proxies and 40 storage servers. It was measured at `167f310`, before release 0.7.0. The host was very busy in the second run.

```sh
./throng bench --rough --history 14d --places 300 --board   # 5 minutes
```

| | Three runs | Target |
|---|---|---|
| Count p50, ms | 1.11, 1.67, 1.41 | 2 |
| Count p99, ms | 11.1, **22.5**, 16.1 | 20 |
| Failed counts, of 120,000 | 0, 0, 0 | 0 |
| The gateway's cores | 1.00, 1.20, 1.20 | 1.2 |
| Storage's | 0.40, 0.47, 0.45 | |
| Million phones a core | **1.97, 1.68, 1.70** | 4 |
| A board of 300 places, ms | **137, 190, 157** | 50 |
| The first board, ms | **1,121**, **1,568**, 723 | 1,000 |
| The city's heat map of an hour, s: the first | **0.70, 0.77, 0.71** | 0.3 |
| The slower of two more | **0.38, 0.43, 0.35** | 0.3 |
| The slowest of three of a day | 0.73, 0.79, 0.71 | 1 |

Each run's 120,000 checked answers were right, and no count failed in the minute of warm-up.
The heat maps are from three runs just after `5d96efe`, asked for with `curl` while the answers were being checked. Those runs' warm-up had a p99 of 0.46 to 0.57 s.
[The journal](the-citys-cores.md) has what stands in the way.

### Long windows

These figures were recorded at `0aa24ed`, before the release.

```sh
./throng bench --rough --history 90d --places 300 --write-only D   # 14 GB
./study ReadBenchmark D
```

These are milliseconds over HTTP, on 90 days of 4 million phones, with 40 servers on 32 cores and no feed. Each is the worst of three runs' medians.

| Question | Never asked before | Asked again | Target |
|---|---|---|---|
| A gateway's first: a place's 90 days | 1,765 | | 2,000 |
| A place's 90 days, by the hour | **211** | 35 | 50 |
| The same, between any two epochs | **260** | **110** | 50 |
| 300 places' day by the hour | **701** | 79 | 200 |
| Their week of hourly visitors | 6,401 | 362 | |
| A district's week by the hour | **132** | 12 | 100 |
| Its 90 days | 1,000 | 28 | 1,000 |
| The service area's 90 days, once it has been [summed](long-windows.md#sums-in-release-070) | 27 | 27 | 200 |
| CAMARA's density for a day | 617 | 66 | |
| A heat map of a day | 1,487 | 59 | |

[The journal](long-windows.md) has each run, and later changes.

A year by the hour was timed once, with `--phones 20000 --history 366d --storage 4` on four cores of a Xeon. The gateway had finished its sums, which took it 141 s.
The first question about a place took **1.5 s**, against a target of 1 s. That about the service area took 0.13 s, against 2 s.

### Feeds

This is all the CPU of one `throng feed`, with the start of Java, on three busy cores of a Xeon. It sends six million rows of 300,000 phones, 2% of which have opted out. Each figure is the range of three runs.

| Input | µs a row |
|---|---|
| A CSV of seven values, with phone numbers; with UUIDs | 2.1 to 2.2; 2.5 to 2.8 |
| A CSV of events, with the reading of two million cells | 2.5 to 2.7 |
| A topic of JSON | 3.3 to 4.4 |

Once warm, a CSV's row takes about 1.3 µs, and a topic's 2.3. That is more than it costs the proxies, so give the feeds more cores than those. [JSON over HTTPS](../docs/guides/sending-reports.md#json-over-https) costs the proxies several times as much.

### Larger loads

These are single runs of `6c7a200f6`, on [separate virtual machines](../docs/reference/benchmarks.md#method): 15 proxies of 8 cores and 32 GB in three sites, with 1,000 counts a second.
In each, the leader's site lost its power and returned. After the first 80 s nothing was shed, no measured count failed, and the checked answers were right.

| | 200 million rough phones, 15 minutes | 500 million network phones, 8 minutes |
|---|---|---|
| Heap that outlives a site | `-Xmx24g` | `-Xmx30g` |
| The largest proxy | 13 GB | 17 GB |
| A proxy's cores, with the kernel's | 1.5 | 1.6 |
| What it receives: usually; with a site lost | 60 MB/s; 92 | 16 MB/s; not measured |
| All storage's cores; the gateway's | 0.2; 1.0 | 0.2; 1.0 |
| From an epoch's end until countable: median; worst | 2.35 s; **5.7** | 3.4 s; **5.5** |
| Count p50; p99 | 2.5 ms; 46 | 4.3 ms; 42 |

In each run one epoch passed the 5 s that the promise leaves. Later builds, whose standbys rest, ran on busier hosts, which took up to 4.6 of a proxy's 8 cores. They did worse:

| | 200 million rough phones, 18 minutes | 500 million network phones, 15 minutes | 60 million that leap to 300 million, for 5 minutes |
|---|---|---|---|
| Proxies of 8 cores and 32 GB | 15 | 15, **too few to outlive a site** | 6, at twice their capacity |
| A proxy's memory | 11 GB; 16 with a site lost | 14 GB; 23 at most | 15 GB at most |
| A proxy's cores, with the kernel's | 1.7 | 1.5 | 1.8 |
| What it receives: usually; with a site lost | 70 MB/s; 115 | 17 MB/s; not measured | 82 MB/s; not run |
| From an epoch's end until countable: median; worst | 3.3 s; **21** | 3.3 s; **25** | 2.4 s; 4.3 |
| Epochs over 5 s | **14 of 107** | **15 of 92** | None of 42 |
| Shed | After the site's loss | After a second loss | 62 to 78% |
| Counts that got 503 | Not measured | 0.5% | 3.6% |
| Wrong answers | Not checked | None of 100 | None of 100 |

Give proxies cores that no other machine shares: starved ones can hold counts up for [most of a minute](../README.md#known-issues). For 500 million phones we estimate 18 proxies, and have not run that.
[The journal](where-the-time-goes.md#the-second-round) has each phase.
