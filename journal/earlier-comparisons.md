# The runs behind the comparison

[The comparison](../docs/reference/comparison.md) has the commands and the questions. All these runs are from before release 0.5.0.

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

A busy gateway holds the newest hour, and [copies the segments](../docs/developers/storage.md#copies-in-gateways) of older ones. Questions that are spread over hours which it has yet to copy cost more.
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

A loaded server's restart includes [a wait of 3 s](../docs/developers/storage.md#starting). Bytes an object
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
