# feed-5: A report that says "no fix" replaced a good position

**Found by** the `reports` tester, a model. A good fix and then 0,0 gave 0 of 100 phones at coverage 1. A fix with accuracy -1, which marks an invalid one on iOS, put all 100 13 km away.

**Cause.** 0,0 was a position outside the service area, and so said that the phone had left. A negative accuracy was read as unknown.

**Fix.** `Feed.hasFix` is the one rule, for CSV, JSON and the library. Such a report is sent without a position, as a poor fix is: it is `inaccurate`, and the last good position is carried.

**Test.** `ReportValuesTest.aReportThatSaysNoFixLeavesTheGoodOneInPlace`.

**Cost.** A feed that wrote -1 for an unknown accuracy must leave the value out. Nothing in a report tells the two meanings apart, and refusing is loud while believing is not.
