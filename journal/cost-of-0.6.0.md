# What the fixes of 0.6.0 cost

Release 0.5.0 and b13c9911 ran in turn, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run had 4 million phones, and killed a proxy and a storage server.

```sh
./throng bench --rough --places 300 --warmup 70s --duration 40s --samples 10
```

| Three runs | 0.5.0 | With the fixes |
|---|---|---|
| All servers, cores | 1.76, 1.72, 1.69 | 2.06, 1.85, 1.94 |
| The proxies | 0.83, 0.81, 0.77 | 0.87, 0.79, 0.85 |
| Storage | 0.26, 0.26, 0.30 | 0.29, 0.31, 0.27 |
| The gateway | 0.66, 0.66, 0.62 | 0.90, 0.75, 0.82 |
| Count p50, ms | 1.01, 0.96, 0.84 | 1.39, 1.08, 1.15 |
| Count p99, ms | 7.9, 7.4, 6.2 | 8.9, 7.3, 7.9 |
| The slowest report to be countable, s | 11.0, 10.9, 10.8 | 10.9, 11.0, 10.7 |

No count failed, no report was shed, and each run's 60 checked answers were right. Withheld answers were not counted, and the cost was not traced to single fixes.
