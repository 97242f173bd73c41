# core-37: a second attempt made a gap of an epoch between two batches

**Found by** the `record` tester of the last round, a model.

**How it showed.** Feeds sent every 20 s. One follower was killed or paused, or its connections flapped, as the epoch between two batches was tallied. That epoch became a gap, four times in two runs.

**Cause.** A tally makes its proxy hold the epoch, though empty. The next attempt took a held epoch for one with reports, so it did not [carry](bug-core-19-batches-leave-gaps.md) it. It then found no report, and decided a gap.

**Fix.** Whether an epoch is carried goes by its rows.

**Test.** `CarryTest.anEpochWithoutReportsIsStillCarriedAtTheSecondAttempt`.

**Cost.** The sealer ranks the holders twice for each epoch.
