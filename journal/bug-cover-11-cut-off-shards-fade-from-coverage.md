# cover-11: coverage climbed to 1 while a tenth of the shards stayed cut off

**Found by** the `record` tester, a model.

**How it showed.** The leader of five proxies lost its links to two. Every epoch counted 90.2% of the phones, and coverage read 0.902, 0.948, 0.974, 0.986 and 0.993.

**Cause.** The shards' forgotten phones were halved in each epoch, on the guess that they would report again. Their reports went on being lost.

**Fix.** That of [cover-3](bug-cover-3-coverage-guessed-after-restarts.md). Coverage is unknown while a source that loses reports has 1% fewer phones than before the tables were lost. For such a source the hour's limit does not apply, since its fault has not ended.

**Test.** `TownCoverageTest.shardsThatStayCutOffAreNotTakenToHaveComeBack`.

**Cost.** No coverage while the cut lasts.
