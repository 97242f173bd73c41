# ops-73: `bench` outgrows its heap, the demo loses a port, and a heat map is slow

**Found** in the checks of 0.7.0, and listed by a model's review of this journal.

- `bench` ran out of 16 GB at 200 million phones ([the run](where-the-time-goes.md)).
- `demo` can lose a port that it has just chosen ([the run](upgrade-to-0.7.0.md)).
- A repeated heat map is 20 times slower than in 0.6.0, by `./study ReadBenchmark` ([the timings](timings-of-0.7.0.md)).

**Open.** None is traced, no fix was tried, and no test shows them.
