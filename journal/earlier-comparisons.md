# The runs behind the comparison

[The comparison](earlier-comparisons.md) has the commands and the questions. All these runs are from before release 0.5.0.

## Other databases

**Throng misses all three targets, and PostGIS predicts four to five times as cheaply.** These are counts a CPU-second in each of three runs, on `060c6a6` and an idle machine.
In brackets is the worst run's 99th percentile, in milliseconds.

| | Q1 | Q2 | Q3 |
|---|---|---|---|
| **Throng, newest hour** | 742, 968, 947 (4.3) | 241, 227, 220 (9.0) | 372, 368, 462 (5.8) |
| **Throng, compacted hour** | 819, 966, 896 (3.7) | 230, 211, 207 (9.5) | |
| PostGIS 3.3, GiST | 308, 387, 388 (9.1) | 3.5, 2.1, 3.3 (836) | 1,561, 1,724, 1,878 (1.8) |
| The same, with one plan for all areas | 340, 478, 451 (9.1) | 2.8, 2.1, 3.3 (912) | 1,725, 1,761, 1,753 (1.7) |
| PostgreSQL 15, B-tree | 445, 575, 530 (7.1) | 3.5, 2.8, 4.1 (882) | |
| DuckDB 2.0, 1 thread | 278, 328, 341 (5.7) | 43, 38, 41 (71) | 215, 233, 215 (7.2) |
| DuckDB 2.0, 8 threads | 159, 170, 175 (3.5) | 29, 28, 30 (11) | 145, 149, 146 (8.1) |
| Newest hour, against each run's best other | **1.7, 1.7, 1.8 times** | **5.7, 5.9, 5.3 times** | **0.22, 0.21, 0.25 times** |
| Target | 5 times | 20 times | 2 times |

A busy gateway holds the newest hour, and [copies the segments](old-hours.md#copies-in-release-070) of older ones. Questions that are spread over hours which it has yet to copy cost more.
[journal/peers.md](peers.md) has those, earlier releases' figures, and the options that were tried.

| | Throng | The others |
|---|---|---|
| Set-up | 40 storage servers with three copies, and a gateway, loaded with a proxy's calls | One node and one copy, all in memory, sorted by place within each ten minutes |
| Asked through | HTTP and JSON, with a key, limits and the audit log | Prepared statements over JDBC. PostgreSQL has one thread. DuckDB is inside the client. |
| Q1 and Q2 give | Also each epoch's `min`, `max` and estimate, the peak, the mean and visits | Only the counts |
| Q3 gives | Also the count by shares, `min`, the peak and mean of 90 instants, and a forecast | Only Throng's `max` |
| The rest object | Counted | Left out, and added afterwards for the check |
| CPU time, from the OS | All 41 processes, idle ones too | The server and its workers; for DuckDB, the client too |
| Before the first question | The gateway warms itself up as it starts | PostgreSQL reads all tables and indexes into its buffers |

Each row is warmed up on other areas: Throng for 25 s, since its JVMs must compile, and the others for 4 s. The rows then take turns, three times, on one
load of the data. No reports arrive meanwhile, no proxy runs, and there are no earlier days to forecast from. A figure is over 4 s, or up to 6 s if that gives
under 200 answers. So PostgreSQL's figures for Q2 rest on about 20 answers each.

Q3 is asked as `now` to `+15m`. Future windows in absolute times also make the gateway ask storage for
the newest epoch, at most every 50 ms.

## Long histories

`throng bench-history` publishes one simulated rush hour again and again with a proxy's calls, then
asks a gateway, restarts a server and kills one. It fails if a long answer differs from the answer
for one hour. These runs are of release 0.2.0. [Long windows](../docs/reference/benchmarks.md#long-windows) have their own benchmark.

| | A week at full size | 92 days of a small city | Target |
|---|---|---|---|
| Options | `--hours 168` | `--phones 20000 --hours 2208 --storage 4` | |
| Phones, servers | 4 million, 40 | 20,000, 4 | |
| Machine | All of it, otherwise idle | 6 shared cores | |
| Time to load and compact | 9 min | 26 min | |
| Bytes an object a copy, with roll-ups | 0.34 | 0.26 | 1.25 |
| Bytes a manifest, on every server | 331 | 335 | |
| Bytes a phone-day, all copies and manifests | 257 | 750 | |
| Largest server, resident | 169 MB | 166 MB | 512 MB |
| Cores for all servers, idle just after the load | 0.10 | 0.02 | |
| Starting all servers, empty | 6.2 s | 1.6 s | |
| Restart of a server until ready: empty, loaded | 1.5 s, 4.1 s | 0.9 s, 4.2 s | |
| From a kill to three copies, with the wait until it is absent | 44 s, for 188 MB | 185 s, for 79 MB | |

A loaded server's restart includes [a wait of 3 s](storage-layout.md#starting). Bytes an object
depend on how much weights change from one epoch to the next, and real phones may change more.

## Feed from a CSV

```sh
throng up --dir D --clock feed
time throng feed --dir D reports.csv
```

The file has ten million rows (400,000 phones, 25 epochs, 660 MB). The command and a new cluster of the default size had the
machine to themselves. The whole command took 7.6, 7.3 and 8.3 s, which is 1.2 to 1.4 million rows a second, and 9.7 s with
`--verdicts`. With both on 7 cores of a busy machine, it took 10 to 11 s.

## Kafka with Flink

| Flink keeps the phones in | Reports in a Kafka record | Million phones a core |
|---|---|---|
| Its own keyed state | 1 | 3.0, 3.7, 4.0 |
| | 1,000 | 3.2, 4.2, 3.3 |
| Hand-built tables | 1 | 9.1, 14.9, 15.0 |
| | 1,000 | 18.2, 23.5, 19.6 |

## Builds between 0.6.0 and 0.7.0

### PostGIS, PostgreSQL and DuckDB

```sh
apt-get install postgresql-15-postgis-3
./study PeerBenchmark 4000000 4   # Linux, about 13 minutes; it may use 20 GB of memory
```

One cloaked hour of Halvern at 4 million phones (about 11 million objects) goes into each database. One client then asks each the
same questions, one at a time. Every question has a new area, centred on a random phone. The run fails if two
answers differ by more than 0.001.

- Q1 counts 300 × 200 m in each of 120 epochs.
- Q2 counts 5 × 5 km in each of 360 epochs.
- Q3 predicts how many meet 1 × 1 km in the next 15 minutes.

**Throng misses all three targets, and PostGIS still predicts more cheaply.** These are counts a CPU-second, the worst of three runs on four shared cores of a Xeon, before release 0.7.0.

| | Q1 | Q2 | Q3 |
|---|---|---|---|
| Throng, newest hour, `"estimate": false` | 1,310 | 608 | 1,575 |
| The same with estimates | 825 | 180 | 606 |
| PostGIS 3.3, one plan | 430 | 2.3 | 1,782 |
| PostgreSQL 15, B-tree | 584 | 3.2 | |
| DuckDB 2.0, one thread | 277 | 43 | 211 |
| Throng's worst ratio to a run's best other | 2.0 | 14 | 0.76 |
| With estimates, which no other gives | 1.3 | 4.0 | 0.29 |
| Target | 5 | 20 | 1.5 |

Throng's CPU covers four storage servers and a gateway with the optimizing compiler, and its series come in columns. The others have one node.
No reports arrive meanwhile, and there are no earlier days to forecast from. Questions about hours that the gateway has yet to copy cost more.

### What Throng and Flink each do

```sh
rivals/flink/run --state keyed --phones 10000000 --heap 12g --epochs 4
rivals/flink/run --state tables --phones 40000000 --heap 48g --epochs 4
rivals/flink/run --state tables --phones 100000000 --heap 48g --epochs 4 --rows 1000
```

The country's rough phones go through one Kafka 4.3 broker into Flink 2.3, which counts them by cell and motion in each epoch. Every count is checked.
These are three runs each on a quiet machine, by the CPU that Flink and the broker used.

With its own keyed state, Flink served 3.0 to 4.2 million phones a core. With hand-built tables it served 9.1 to 15.0 million,
or 18.2 to 23.5 million with 1,000 reports in each Kafka record.

[Benchmarks](../docs/reference/benchmarks.md) has Throng's figure for the same phones. The two do not do the same work:

| | Throng | Kafka with Flink |
|---|---|---|
| Tallies | Every report, and moves old ones along their velocity | Good fixes, where they were taken |
| Also | Cloaks, stores, follows named places, gives verdicts, and answers counts | None of these |
| Copies | Two proxies hold each report | One broker, and a checkpoint on disk every 10 s |
| Links | TLS | Plain, and Flink's tasks share one process |
| Faults in the run | A proxy and a storage server are killed | None |
| Left out of the CPU | The feeds, and Kafka if [they read from it](../docs/guides/kafka.md) | The producers |
