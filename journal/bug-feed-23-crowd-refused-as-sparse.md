# feed-23: A good recording was refused as `sparse`, with exit 0

**Found by** the `clients3` tester, a model. 108 phones in one tile report once a minute, with `--carry 60s`. Monday's file was over a day after Friday's, so it needed `--to`. All 1,080 rows were `sparse`, and `feed` exited with 0.

**Cause.** `Replay` called a row that time did not reach sparse if its own epoch had fewer than k phones. Carried, they are a crowd.

**Fix.** Such a row is sparse only if there are fewer than k phones within a carry either side of it. Otherwise it is `future`, and refusing a crowd so gives exit 1.

**Test.** `ReplayEndingTest.rowsThatWouldMakeACrowdWithinTheCarryAreNotCalledSparse` failed before the fix.

**Cost.** None.
