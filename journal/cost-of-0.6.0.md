# What the fixes of 0.6.0 cost

Release 0.5.0 and 8f3a34d6 ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each cell lists every run, in order.
The release also has b09804cf, which undoes one fix of coverage and was not measured.

## CPU and latency

Each run had 4 million phones, and killed a proxy and a storage server.

```sh
./throng bench --rough --places 300 --warmup 70s --duration 40s --samples 10
```

| | 0.5.0 | With the fixes |
|---|---|---|
| All servers, cores | 1.90, 1.90, 1.77 | 2.19, 1.99, 1.89 |
| The proxies | 0.88, 0.88, 0.79 | 0.94, 0.86, 0.82 |
| Storage | 0.28, 0.32, 0.30 | 0.30, 0.32, 0.26 |
| The gateway | 0.74, 0.71, 0.68 | 0.95, 0.81, 0.81 |
| Count p50, ms | 1.13, 1.10, 0.94 | 1.46, 1.25, 1.22 |
| Count p99, ms | 8.2, 7.3, 7.0 | 9.4, 8.6, 8.2 |
| The slowest count, ms | 23, 28, 20 | 30, 31, 23 |
| The slowest report to be countable, s | 10.9, 10.8, 10.9 | 10.8, 11.0, 10.8 |

Servers used 15%, 5% and 7% more CPU than in the run before: 9% by the means, and 5% by the medians. The totals' ranges just overlap; the gateway's do not.
No count failed, no report was shed, and each run's 60 checked answers were right. The cost was not traced to single fixes.

An earlier three runs, of b13c9911, took 2.06, 1.85 and 1.94 cores against 1.76, 1.72 and 1.69: 13% more.

## Answers withheld

The record of 8f3a34d6 drove both builds, with `THRONG` naming each. These three ran side by side, each with about three minutes of load and the default seed.

```sh
BASE_PORT=20000 taskset -c 0-9   checker/record/record.py wait+120
BASE_PORT=20200 taskset -c 10-19 checker/record/record.py kill:leader kill:storage pause:follower wait+60
BASE_PORT=20400 taskset -c 20-29 checker/record/record.py deploy:csv:5 wait+110
```

The figures are from their `withheld:` and `broken:` lines. Windows include forecasts. No question was refused, of 4,597 to 5,396 in each record.

**Every record's first carry, three epochs, reads `complete: false` in both releases**, and so does a window that reaches into it. That is why nearly half are `false` with no fault.
In the first two records, every past window that began after the first minute was `true`.

| | | 0.5.0 | With the fixes |
|---|---|---|---|
| No fault | Windows | 1,352, 1,354, 1,355 | 1,354, 1,354, 1,356 |
| | `complete` is `false` | 631, 631, 631 | 631, 631, 630 |
| | `complete` is `null` | 0, 0, 0 | 0, 0, 0 |
| | No estimate | 103, 101, 101 | 101, 101, 101 |
| | An estimate with no `high` | 259, 259, 260 | 260, 260, 260 |
| | Broken | nothing | nothing |
| Node faults within the budget | Windows | 1,196, 1,274, 1,198 | 1,274, 1,276, 1,196 |
| | `complete` is `false` | 592, 611, 591 | 612, 612, 592 |
| | `complete` is `null` | 0, 0, 0 | 0, 0, 0 |
| | No estimate | 90, 97, 90 | 97, 97, 90 |
| | An estimate with no `high` | 251, 257, 251 | 257, 257, 251 |
| | Broken | nothing | nothing |
| A deploy that loses 5% of a feed's phones | Windows | 1,353, 1,433, 1,355 | 1,434, 1,432, 1,354 |
| | `complete` is `false` | 850, 872, 850 | 773, 654, 630 |
| | `complete` is `null` | 0, 0, 0 | **100, 218, 219** |
| | No estimate | 101, 110, 101 | 110, 110, 101 |
| | An estimate with no `high` | 260, 264, 260 | **453, 451, 447** |
| | Broken | nothing | **C19**, nothing, nothing |

Only the deploy tells the releases apart. From three epochs after it until the record ended, the whole service area read `false` in 0.5.0.
With the fixes it read `null`, but for four `false` epochs in the first run. About 32% of windows had no `high`, where 19% had none.

**That first run broke C19**, four times. The first was `east: no coverage for a true 0.951..0.951 (count 7923.2 of 8279)`.
Its record was not kept, and the cause was not traced. [The known bug](bug-test-28-the-manual-contradicts-itself.md) lists it.

These records are short, and have 31,500 phones. They don't show how long `null` lasts, a mass switch-off, CAMARA, or how much wider ranges are.
