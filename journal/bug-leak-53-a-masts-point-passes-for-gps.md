# leak-53: a mast's point passes for GPS

**Found by** a tester, a model. 3,000 phones reported one point with no accuracy, and 2,900 were read within 150 m. Either the point had four decimals, or the speed was 999.

**The speed: fixed.** A moving phone is spared [leak-38](bug-leak-38-a-cells-point-passes-for-gps.md)'s look at shared points, and any speed over 0 passed for moving. Now only a possible speed does: `ReportValuesTest.aSpeedThatMeansUnknownDoesNotMakeACellsPointAFix`.

**Four decimals: open.** Such a point is 11 m across, so a crowd can share it, and it is never judged. `SharedPointsTest.morePhonesThanCanStandOnFourDecimalsDoNotPass` is expected to fail.

**An attempt that failed.** A real crowd spills onto the eight points around it, and a mast's does not. So a shared point of four decimals was refused unless two phones had reported around it (`retired/spilling-crowds.patch`).
Each row is 200 trials of 300 phones in one carry, through `SharedPoints` alone.

| Phones | Passed, on average | Trials with a refusal |
|---|---|---|
| At a mast's point | 12 | 200 |
| The same, with three passers-by on the next point | **300** | 0 |
| A real crowd, with a deviation of 2 m | **78** | 164 |
| Of 3 m | 276 | 22 |
| Of 5 m | 300 | 0 |

It misses a mast in a busy street, and refuses most of a tight crowd whose first dozen fall on one point. A ratio of exact counts would do better, but a feed must judge each report as it comes.
A limit of several hundred phones has no false alarm, but passes most masts, and was not tried. With either, the tests that stand a crowd on such a point would all need an accuracy.
