# core-86: a cold or busy gateway refuses counts

**Found** in [the timings of 0.7.0](timings-of-0.7.0.md) and on [separate machines](where-the-time-goes.md), and again by a tester, which is a model.

- With 40 million phones, a cold gateway refuses 1,600 to 5,600 counts in the load's first seconds. 0.6.0 refused none on quiet hosts.
- On a busy host, 3,595 of 50,000 counts failed. In an overload 15,251 of 420,000 got 503, and at 500 million phones 2,407 of 480,000.

**Open.** It is not traced. The country's command in [the benchmarks](../docs/reference/benchmarks.md) shows it, and no test does.
