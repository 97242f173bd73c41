# feed-5: A report that says "no fix" replaced a good position

**Found by** the `reports` tester, a model. A good fix and then 0,0 gave 0 of 100 phones at coverage 1. A fix with accuracy -1, which marks an invalid one on iOS, put all 100 13 km away.

**Cause.** 0,0 was a position outside the service area, and so said that the phone had left. A negative accuracy was read as unknown.

**Fix.** `PositionUse` is the one rule, for CSV, JSON and the library. Such a report is `inaccurate` and is not sent, so the last good position is carried. The first fix sent it without a position,
as a poor fix is. That put a phone from anywhere into the service area's total, which is [feed-13](bug-feed-13-far-poor-fixes.md).

**Test.** `ReportValuesTest.aReportThatSaysNoFixLeavesTheGoodOneInPlace`.

**Cost.** A feed that wrote -1 for an unknown accuracy must leave the value out. Nothing in a report tells the two meanings apart, and refusing is loud while believing is not.
