# core-19: a feed that sends every 20 s makes every other epoch a gap

**Open.** It was not tried, for lack of time.

**Found by** the `clients` tester, a model.

**How it shows.** A cluster's only feed posts JSON every 20 s. Every report is counted and `carry` is 30 s, yet two of five epochs are gaps, and CAMARA has no data for the period.

**Cause.** `Sealer.choose` decides a gap when no proxy holds a report of the epoch, whatever the tables carry. The promises say both that a report stands for its phone for the carry, and that an epoch without reports is a gap.

**What a fix needs.** Seal such an epoch while the last one with reports is within the carry. `CoverageMemory` has that epoch. `FeedSilenceDetector` and its alert count gaps, so they would fire a carry later unless they
read the same memory, and the promise about gaps must then say "without a report that stands".

**Test.** `CarryTest.aFeedThatSendsEveryTwentySecondsLeavesNoGap`, marked as expected to fail.
