# What the first fixes of 0.8.0 cost

The city with history, 0.7.0 (498f10e2) and 3977e758 in turn, on an otherwise idle virtual machine of 32 AMD EPYC cores.

    ./throng bench --rough --history 14d --places 300 --board

| | 0.7.0 | 3977e758 |
|---|---|---|
| Count p50, ms | 1.34, 1.36, 1.18 | 1.48, 1.25, 2.32 |
| Count p99, ms | 13.5, 12.9, 13.5 | 18.9, 12.6, 95.2 |
| The gateway's cores | 1.09, 1.10, 1.02 | 1.17, 1.10, 1.23 |
| The proxies' cores | 0.68, 0.68, 0.64 | 0.73, 0.70, 0.79 |
| **Storage's cores** | 0.42, 0.42, 0.39 | **0.77, 0.67, 0.89** |
| Million phones a core | 1.82, 1.82, 1.95 | 1.50, 1.62, 1.38 |
| A board of 300 places, ms | 172, 139, 125 | 156, 144, 189 |
| The slowest report to be countable, s | 10.7, 10.8, 10.9 | 10.9, 10.9, 11.0 |
| The machine's wait for its host, s | 59, 92, 22 | 277, 153, 1,120 |

No count failed, and every checked answer was right. Every run of the new code waited longer for its host, so its latencies say little. But in its quietest run storage still took 60% more, with the gateway level and the proxies up 4%.

**The cause:** the benchmark kills a storage server, and the refill [checks every segment again](bug-core-71-repair-copies-unchecked.md). [That takes 0.27 to 0.32 cores](checking-segments-faster.md) of the 0.25 to 0.50 that were added.
The other suspects, [the queue of sums](bug-core-70-large-sums-starve-small-counts.md) and [a gateway's smaller caches](bug-core-66-boards-end-a-gateway.md), were not timed.

The country was not timed, so the cost of [the account of memory](one-account-of-memory.md) and of [flows' trails](flows-trails.md) on a report's path is not known.
