# What named sources, raced sealing and the new forecaster cost together

These changes were made for right answers, with no tuning. To know their price, release 0.4.0 (`eaba275c`) and `1e79a74b` ran in turn, three times each, on 32 AMD EPYC cores of a shared host.

```sh
./throng bench --warmup 80s --duration 50s --samples 100
```

| Commit | Cores, all servers | Phones a core, millions | Count p99, ms | After the fault | Slowest count, ms | Slowest to countable, s |
|---|---|---|---|---|---|---|
| 0.4.0 | 1.87, 1.93, 1.91 | 2.14, 2.07, 2.10 | 12.3, 13.0, 11.7 | 38.0, 43.4, 11.8 | 114, 113, 85 | 12.8, 13.3, 12.9 |
| `1e79a74b` | 2.18, 2.06, 2.25 | 1.84, 1.94, 1.78 | 13.1, 12.5, 13.0 | 12.4, 12.0, 14.0 | 74, 69, 73 | 12.2, 12.0, 12.2 |

Every gate held, and every answer that was checked was right. The median takes 14% more CPU, and reports are countable 0.7 s sooner through the leader's death.

| Median cores | 0.4.0 | `1e79a74b` |
|---|---|---|
| Proxies | 0.86 | 0.93 |
| Storage | 0.31 | 0.39 |
| Gateway | 0.73 | 0.85 |

No profile was taken, so which change costs what is not known. The host was busier than that of [the manual's figures](../docs/reference/benchmarks.md), where 0.4.0 takes 1.5 cores.
