# leak-53: a mast's point passes for GPS

**Found by** a tester, a model. 3,000 phones reported one point with no accuracy, and 2,900 were read within 150 m. Either the point had four decimals, or the speed was 999.

**The speed: fixed.** A moving phone is spared [leak-38](bug-leak-38-a-cells-point-passes-for-gps.md)'s look at shared points, and any speed over 0 passed for moving. Now only a possible speed does: `ReportValuesTest.aSpeedThatMeansUnknownDoesNotMakeACellsPointAFix`.

**Four decimals: open.** Such a point is 11 m across, so a crowd can share it, and it is never judged. `SharedPointsTest.morePhonesThanCanStandOnFourDecimalsDoNotPass` is expected to fail.

Neither way out has been tried. A limit of several hundred phones would still pass the smaller masts. A real crowd spills onto the eight points around it, and a mast's does not, so comparing their phones' bits should work at any size.
But the command's tests stand their `Crowd` on one such point with no accuracy, and would all need one.
