# ops-73: `bench` outgrows its heap, the demo loses a port, and a heat map is slow

**Found** in the checks of 0.7.0, and listed by a model's review of this journal.

- `bench` ran out of 16 GB at 200 million phones ([the run](where-the-time-goes.md)).
- `demo` can lose a port that it has just chosen ([the run](upgrade-to-0.7.0.md)).
- A repeated heat map is 20 times slower than in 0.6.0, by `./study ReadBenchmark` ([the timings](timings-of-0.7.0.md)).

**The heat map is fixed.** Release 0.6.0 made a map of counts, whose hours a gateway keeps. A map that is [summed by tile](heat-maps-by-tile.md) kept nothing.
[`CellMeanCache`](the-interfaces.md#heat-maps-that-are-asked-again) now keeps each cell's hours, and `PeriodMapTest.aMapThatIsMovedReadsOnlyWhatIsNewToItsKey` counts the reads.

**Open.** The other two are not traced, no fix was tried, and no test shows them.
