# Recent epochs in the gateway, against fan-out

## The problem

The benchmark asks 1,000 counts a second about the last 20 minutes, the newest epoch and the next 15 minutes. The whole
cluster may use 2 cores, with a p99 of 20 ms. When every stored epoch was counted on the servers that hold it, the cluster
used 3.3 cores, and 1.9 of them were storage.

## The options

**Predictions** need every partition, since a vehicle crosses half the city in 15 minutes. Fanning one out is 16 calls a
question, against 16 calls an *epoch* for a gateway that fetches the newest epoch and indexes it itself. `FanOut` in `retired`
is the first design: 16 servers, each with a `DualSpaceIndex` of its own block, called over `net`'s TLS sockets. Both give the
same bytes for all 1,200 questions below. Times are in microseconds a question, from two runs.

| Area | Epochs | CPU: gateway | CPU: fan-out | p50: gateway | p50: fan-out | p99: gateway | p99: fan-out |
|---|---|---|---|---|---|---|---|
| 1 km square | 1 | 28, 37 | 1,092, 1,020 | 27, 33 | 969, 563 | 65, 78 | 5,823, 835 |
| 1 km square | 90 | 271, 184 | 2,145, 1,677 | 253, 172 | 1,925, 867 | 947, 433 | 7,290, 3,081 |
| Circle, radius 500 m | 1 | 65, 49 | 1,341, 1,304 | 61, 47 | 921, 765 | 131, 108 | 3,271, 5,356 |
| Circle, radius 500 m | 90 | 1,100, 1,004 | 3,619, 2,906 | 1,049, 958 | 2,023, 2,108 | 2,441, 2,295 | 4,447, 9,441 |
| 5 km square | 1 | 189, 122 | 1,363, 1,610 | 190, 116 | 842, 995 | 329, 265 | 2,428, 6,525 |
| 5 km square | 90 | 895, 793 | 3,744, 3,534 | 830, 758 | 1,735, 1,632 | 2,091, 1,953 | 3,352, 2,649 |

Fan-out costs 1 to 3 ms more CPU a question, which is 3 to 39 times as much. The gateway's index takes 3 to 5 ms to build, so
it has paid for itself by an epoch's fifth question, not counting the fetch.

That is `./study FanOutBenchmark 4000000`: one rush-hour epoch of 103,392 objects, one question at a time, on 3 cores of a busy
32-core AMD EPYC (load average 100, then 40). Trust the CPU figures more than the tails. The set-up leaves out:

- **In fan-out's favour:** a real network, slow or failed servers, and cold caches. All 16 servers share one JVM and loopback.
- **In the gateway's favour:** fetching and decoding 16 blocks each epoch, in every gateway. And with a core for each server,
  fan-out could answer a heavy question sooner than here; under load, calls could also share system calls.
- **On both sides:** HTTP, the rest object, garbage collection's CPU, and caches of areas and answers. Without a cache, fan-out
  decodes each area 16 times.

**Stored epochs** can go either way, with the same index class (`LiveHistory`) and so the same bytes in the answer.

| | Fan-out | The last hour in the gateway |
|---|---|---|
| All servers, cores | 2.29 | **1.59** |
| Storage, cores | 1.17 | 0.45 |
| Gateway, cores | 0.53 | 0.52 |
| Busiest storage server, times the mean | 2.82 | 1.90 |
| Count p50, ms | 1.45 | 0.65 |
| Count p99, ms | 24.1 | **11.3** |
| Count p99 in the 10 s after a storage server and the leader are paused, ms | 20.8 | 13.0 |
| Gateway's resident memory, MB | 399 | 481 |

These are one run each, back to back, of `./throng bench --warmup 90s --duration 1m --fault pause` at 86e934c with the
serial collector in the gateway: 4 million phones, 40 storage servers. The machine was a 32-core AMD EPYC shared with other
work (load average 40 to 50), so trust the CPU figures more than the tails. History was only 80 to 140 s long. For the
first column, set `RecentCache.QUESTIONS_TO_START` to `Integer.MAX_VALUE`; that also turns off fetching each new epoch ahead of the
questions. Both columns have the cache of repeated questions.

Counting in the gateway cost it no more than making the calls had. Storage got back 0.7 of a core.

## The choice

A gateway that has had 100 questions about the last hour keeps that hour, up to 80 million objects, and lets go after ten
idle minutes. Fan-out stays as the path for older epochs, for a quiet or newly started gateway, and for whatever does not fit.

## Getting the tail down

Each row is one such run, and adds to the one before. The machine's load fell between them, which flatters the later rows.

| Change | Cores | p99, ms | Load average |
|---|---|---|---|
| Fan-out, no cache of repeats (62b93ba) | 3.30 | 4,280 | 120 to 160 |
| The last hour, and repeats | 1.65 | 64 | 60 |
| G1 with a 400 MB young generation (dropped) | 1.66 | 71 | 50 |
| `now` moves once the new epoch is fetched; serial collector, heap sized ahead, promotion after one survival | 1.58 | 8.5 | 30 |

The first guess was garbage collection, since the log showed full collections of 140 to 210 ms as the heap grew. G1 removed
those and the p99 did not move. Timing each new epoch showed why: fetching and indexing it took 65 to 290 ms on the busy
machine, and every question waited, which is 1 to 3% of them. So relative questions now use the epoch before until the new
one is at hand, for at most 0.4 s. Questions that name the new epoch still wait for it.

Once warm, it is cheaper still. With `--warmup 15m --duration 2m --fault kill` the cluster used 1.11 cores (storage 0.20,
gateway 0.49), with a p99 of 7.9 ms, 9.1 ms after the kill, and 820 MB resident in the gateway.

## What is left

- At 40 million phones one gateway keeps up, on 0.91 cores, but its p99 was 713 ms (one 30 s run, no fault, load average 120).
- With half of all counts about the stadium, the cluster used 1.52 cores with a p99 of 9.8 ms, and 1.44 cores with 79 ms in a
  run during which the load average reached 150. The busiest storage server was at 2.26 and 2.05 times the mean, over the
  target of 2. Those questions don't reach storage, and it is 1.6 to 2.0 without the surge. The likely cause is that 48 copies of
  uneven partitions fall unevenly on 40 servers.
- The serial collector still had a full collection about every five minutes under this load: 270 and 560 ms in the first 14
  minutes of a run. The gateway has since moved to G1; see [count-latency.md](count-latency.md).
- Over half of the gateway's samples in a profile are predictions, mostly the shares of circles along each object's path.
