# The first version, and what moved the number

The number is phones served per core, all tiers together, with a proxy and a storage server down. The first end-to-end
version is commit `3152165a343f718f5955951f119a64443acaf7aa`. Its stored formats were never released, and differ from
version 1.

## Its figures

`./throng bench --warmup 90s --duration 60s --samples 5`: 4 million phones, 5 proxies, 40 storage servers, 1,000 counts a
second, on an otherwise idle machine with 32 AMD EPYC cores. Three runs:

| Phones a core | Cores: proxies, storage, gateway | Send to countable p50, p99, worst, s | Count p50, p99, worst, ms | Counted | Largest proxy, storage server, gateway, MB |
|---|---|---|---|---|---|
| 1,448,212 | 0.57, 1.41, 0.78 | 6.5, 11.8, 12.4 | 1.6, 18, 184 | 99.96% | 524, 209, 293 |
| 1,249,029 | 0.69, 1.59, 0.92 | 6.6, 12.4, 13.0 | 3.5, 175, 453 | 99.96% | 508, 216, 297 |
| 1,375,602 | 0.57, 1.51, 0.83 | 6.5, 11.9, 12.5 | 2.0, 64, 255 | 99.96% | 528, 221, 291 |

## Where the time went

We expected ingest to be the cost. It was a fifth. Half was storage: 40 JVMs, each compiling the same query code to answer a
few dozen small calls a second. Letting a busy gateway hold the last hour ([newest-epoch.md](newest-epoch.md)) took most of
that away, and [count-latency.md](count-latency.md) follows the tail. [benchmarks.md](../docs/reference/benchmarks.md) has the result.

At 40 million phones the proxies matter. Flight recordings of two of them put 43% and about 60% of their samples in the hash
table that finds each phone's first row: a shard then has 312,000 phones, and its table no longer fits in cache. Duplicates are
rare, so `Sieve` first finds, with two bits a slot, the one phone in ten or so that may be one, and only those enter a table.
In a loop over 3.7 million rows on a busy machine, that step went from 23 to 28 ns a row to 10 to 18. Reading rows through
variable handles instead of byte buffers, tried with it, showed no gain above the noise in reducing (20 to 30 ns a row before, 18 to 29 after).

At 100 million phones the servers need only 4.6 cores, but the slowest report takes 15.9 s with a proxy killed. That run was
not profiled. The likely cause is that a holder fetches, tallies and rules on one thread, a shard at a time.

## Release 0.3.0 against it

The first end-to-end version (`3152165`) and 0.3.0 ran in turn, three times each. The first is asked over plain HTTP, which favours it, and
checks only a sample of its answers.

```sh
./throng bench --warmup 90s --duration 60s
./throng bench --phones 40000000 --warmup 70s --duration 40s
```

| Phones | Version | Cores, all servers | Phones a core, millions | Count p99, ms | After the fault | Slowest to countable, s | All gates held |
|---|---|---|---|---|---|---|---|
| 4 million | first | 2.89, 2.79, 2.75 | 1.39, 1.44, 1.46 | 18, 18, 19 | 35, 18, 48 | 12.4, 12.2, 12.4 | 3 of 3 |
| | 0.3.0 | 1.12, 1.09, 1.10 | **3.58, 3.67, 3.62** | 5.9, 6.3, 6.0 | 6.4, 6.9, 6.6 | 12.6, 12.6, 12.7 | 3 of 3 |
| 40 million | first | 5.04, 4.99, 4.62 | 7.9, 8.0, 8.7 | 3,037, 2,724, 360 | 3,013, 3,164, 689 | 12.9, 12.8, 12.5 | 0 of 3 |
| | 0.3.0 | 2.10, 2.10, 2.20 | **19.0, 19.0, 18.1** | 10.1, 9.7, 10.1 | 11.0, 9.8, 9.9 | 12.6, 12.7, 12.7 | 3 of 3 |

At 4 million, 99.96% of reports are counted and the rest are `sparse`. Proxies take 0.41 cores, storage 0.20 and the gateway 0.50.
On a noisy host, a commit just before it (`6833ef6`) gave 3.43, 3.73 and 3.76 million against 1.39, 1.31 and 1.03.
These short runs include much compiling, but leave out most of the forecast's work, which needs five minutes of history.
[The hour's run](earlier-benchmarks.md#an-hour) is the fairer figure for a cluster in service.

## Version 2 against 0.3.0

Release 0.3.0 (`bf29581`) and version 2 (`14e3a3a`) ran in turn, three times each, with 4 million punctual phones. Every gate held, and the 600 answers checked in each run were right.

```sh
./throng bench --warmup 80s --duration 50s --samples 100
```

| Version | Cores, all servers | Phones a core, millions | Count p99, ms | After the fault | Slowest to countable, s |
|---|---|---|---|---|---|
| 0.3.0 | 1.15, 1.17, 1.01 | 3.47, 3.41, 3.94 | 6.4, 6.3, 5.5 | 7.3, 7.1, 6.0 | 12.7, 12.7, 12.7 |
| 2 | 1.44, 1.40, 1.34 | **2.78, 2.85, 2.99** | 8.3, 8.5, 7.3 | 8.6, 10.4, 7.8 | 12.5, 12.7, 12.5 |

Version 2 serves 18% fewer phones a core. It also keeps every phone's last report on two proxies, draws a holdback and works out estimates. Proxies take 0.60 cores
(0.44 in 0.3.0), storage 0.26 (0.22) and the gateway 0.54 (0.49). These short runs include much compiling, but leave out most of the forecast's work, which needs five minutes of history.
