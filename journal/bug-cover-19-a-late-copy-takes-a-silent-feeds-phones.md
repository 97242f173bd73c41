# cover-19: a late copy took a silent feed's phones, and closed

**Found by** the `t-record` tester, a model, in the fix of [cover-14](bug-cover-14-restarted-feed-that-lags.md).

**How it showed.** A feed's input dried up. Another sent a late copy of it for 40 s, and closed. A carry later the town read 0 of 9,750 at coverage 1.

**Cause.** A silent feed is failing once many of its phones run out. In that very scan they passed to the copy, so it never failed.

**Fix.** A phone stays with its source in the epoch in which it runs out, and counts among that source's silent ones, with a notice or without.

**Test.** `OtherRunsCoverageTest.aLateCopyThatClosesLeavesASilentFeedsPhonesMissing`.

**Cost.** A closed feed's phone passes to a lagging next run one notice later. If that run dies before, the phone is missed for a carry only.
