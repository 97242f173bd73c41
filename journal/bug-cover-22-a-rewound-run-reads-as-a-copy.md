# cover-22: a feed's next run that is minutes behind reads as a copy, and its town as empty

**Open.** It came with the fix for [cover-15](bug-cover-15-late-reports-lower-coverage.md). **Found by** the `v-cover` tester, a model, on real processes.

**How it showed.** A town's feed was closed. Its next run started 40 s later, 200 s behind, so every row was `late`. The town read 0 of 8,500 at coverage 1.
With no pause, and phones that report every 30 s, it read 0.64 for a true 0.32. By the code it ends once the run has reached the phones' last times.

**Cause,** from reading. `ShardScan.weighLateness` takes a late report that is older than its phone's newest for a copy, which keeps nobody out. A source that has only notices is not judged either.

**To try.** Make coverage unknown while a source that delivers nothing sends such copies for longer than an epoch. If that fails, undo that part of cover-15: a coverage that is too low is the lesser harm.

**Test.** `StaleReportsTest.aNextRunThatIsMinutesBehindLacksItsTown`.
