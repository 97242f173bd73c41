# The tail of count latency on four cores

## The problem

With all 46 servers on four cores, counts had a p50 under 1 ms and a p99 of 170 ms or more, against a target of 20 ms. The
servers used only 1.5 of the four cores. The suspects were the gateway's collector, and the work that a new epoch gives it.

## What happens

Both guesses were mostly wrong. Three records of the same runs showed it.

- **The time of every slow question.** Nearly all fell in one burst an epoch, which began as the epoch was published and
  lasted 0.3 to 3.7 s.
- **The gateway's collector log.** There was no collection for 1.8 s of one burst, and then four in 0.4 s. So the gateway was
  not busy. It stood still, and then caught up.
- **Each thread's `schedstat`, every 250 ms.** At the worst, the gateway's loop was ready but without a core for 238 ms of the 250.

A manifest wakes all 40 storage servers at once. Code that runs once an epoch takes many minutes to get hot, and each
JVM compiles it for itself: their C2 threads took 5 CPU-seconds an epoch, and the proxies' 2.9. Each node has its own session, and
Linux's autogroups share cores evenly among sessions. So the gateway was due a 46th of four cores, and it needs 0.55 of one.

## What was tried

Each row is one run of `./throng bench --scenario stadium --stadium-share 0.5 --duration 1m` after a warm-up of 50 or 60 s, with
the servers on four cores and the drivers on others. Other work kept the 32-core machine's load average between 60 and 200,
and used those four cores too. Trust large differences only.

| | Predictions | Gateway's collector | Gateway's weight | Storage's compilers | Cores | p99, ms | After the fault | Worst |
|---|---|---|---|---|---|---|---|---|
| 1 | On the loop | Serial | 1 | Both | 1.66 | 678 | 1,089 | 1,398 |
| 2 | Off it | Serial | 1 | Both | 1.80 | 1,407 | 2,118 | 2,441 |
| 3 | Off it | Serial | 1 | C1 | 1.50 | 47 | 26 | 244 |
| 4 | Off it | G1 | 9 | C1 | 1.51 | 7.3 | 8.1 | 50 |
| 5 | On the loop | G1 | 9 | C1 | 1.44 | 8.6 | 6.0 | 107 |
| 6 | Off it | G1 | 9 | Both | 1.60 | 35 | 32 | 97 |
| 7 | The same, `--warmup 2m --duration 2m` | | | | 1.23 | 27 | 9.7 | 93 |
| 8 | The same, `--warmup 80s` | | | | 1.43 | **7.5** | 6.5 | 65 |

Rows 6 to 8 were kept at first. In rows 6 and 7 other work probably took the cores: many slow questions came between the
epochs' bursts, and the driver's own lag had a p99 of 18 and 12 ms. In row 8 that was 0.2 ms, and the load average fell to 41.

At 40 million phones, on seven cores after 90 s of warm-up, the servers used 2.90 cores. The p99 was 20.7 ms, and 28 ms after
the fault; the driver's lag was 6 ms.

These were dropped:

| Change | What happened |
|---|---|
| Storage at nice 15 and proxies at 5, in place of raising the gateway. It needs no root. | The run never recovered from its cold start, and acknowledgements took 48 s. It was already behind when the priorities changed, so this is weak evidence. But any other busy program would starve the servers that writes wait for. |
| Thresholds for C2 30 times as high | Code stays in the slow tier that gathers profiles. The proxies' loops took 4.6 CPU-seconds an epoch for 2.4, and storage's 2.5 for 1.2. |
| Directives that keep C2 for the index and for ciphers only | The same, less so: storage took 0.37 cores, against 0.25 with C1 alone. |
| Plain comparisons for `Math.min` and `Math.max` in predictions | No gain above the noise. |

## Without root

Raising a session's weight takes root, so those figures did too. C1 alone on storage was expected to make it needless, and did not.
Each server still spends 30 ms on a manifest, in code too seldom run to get hot, and all 40 do so within 0.4 s. In that time the
gateway's loop waited for a core for about 80 ms of each 100.

Any user may lower a weight, though. These runs were an ordinary user's, with storage on C1, questions over TLS, the servers on
four cores, and 60 s of warm-up:

| The 40 storage servers weigh as | Machine | Load and fault | p99, ms |
|---|---|---|---|
| 40 programs | Busy | Rush; kill, none | 60, 68 |
| 4 | Busy | Rush; kill | 14, 15 |
| 4 | Load average 140 | Stadium; pause | 22 |
| **4** | Only benchmarks, on other cores | Stadium; pause | **9.1, 9.7, 10.0** |
| 2 | The same, at the same time | Stadium; pause | 8.9, 8.3, 7.1 |

## The choice

- **A local cluster's storage servers weigh as four programs between them.** Unlike the nice 15 above, that leaves proxies and a
  small cluster alone, and another busy program can't starve the tier. Two is a little quicker, with half that protection.
- **The gateway uses G1.** These runs are too short for a full collection, but the serial collector had one of 270 to 560 ms
  every five minutes ([newest-epoch.md](newest-epoch.md)). G1's young pauses are 3 to 6 ms, much as before.
- **Predictions run off the loop.** One takes 0.15 ms for a small rectangle and 2.5 ms for a circle of 2 km at the stadium,
  and they were two fifths of the gateway's samples. At this size it gains little (rows 4 and 5) and costs 0.05 cores. It is
  kept for 40 million phones, where the gateway uses 0.9 cores and one thread would have no room to catch up.

## The peak

`bench --find-peak` tries a rate for 20 s, raises it if p99 was within 20 ms and nothing failed, and lowers it if not. Both sizes ran
at once, three times, with 4 million phones, 90 s of warm-up and seven trials each:

| Storage servers, gateways, cores | Highest rate that held | Lowest that missed |
|---|---|---|
| 20, 1, 4 | 3,000, 2,852, 2,995 | 2,711, 2,995, 3,000 |
| 40, 2, 8 | 8,100, 8,101, 8,965 | 8,100, 8,965, 8,100 |

The columns overlap: near the peak, one rate may hold or miss, and early trials are colder. In the last run of the larger size, the
highest rate tried held. The gain is more than twofold, probably because sealing takes the same CPU on twice the cores, and because
more of the regular areas' answers are repeats at a higher rate.

## What is left

The weights need a kernel that uses autogroups; a container with its own CPU controller ignores them, and was not measured. A gateway
on its own machine has none of this problem. One that has just started has [another](cold-gateway.md).

## A country's scans

With 40 million phones on eight cores, five proxies run up to twenty scan threads. The gateway's collections then took 8 ms by the median and up to 115, against 4 and 33 with cores to spare.
Each row is one run of [the country's benchmark](country-on-eight-cores.md), two at a time on a machine of 32 cores. The host was contended for the first two. The rows also differ in their heaps' flags.

| | Count p99, ms | The proxies' cores |
|---|---|---|
| As before | 312 | 4.8 |
| One scan thread for each proxy | 46 | 4.1 |
| **Proxies and storage on six of the cores** | 20.5 | 4.1 |
| The proxies' sessions at nice 15, and their scans under `SCHED_IDLE` | 19.6 | 4.3 |

The last would let any busy program starve the proxies. So `up` keeps two cores of eight or more for the gateways (`CpuSet`), and `bench --server-cpus` does the same. The proxies lose what the gateway leaves of those two, about a sixth of their peak.
