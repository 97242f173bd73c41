# feed-18: `outside` and `inaccurate` reports get `late` or `unavailable` after a fault

**Open.** No count is wrong; the reason in the verdict is.

**Found by** the `record` tester, a model. The manual says that such a report keeps its reason even if it is also late or shed.

**Cause.** That holds for what `Feed` refuses at once. When a parcel is refused later, `VerdictTracker.refuse` gives all its rows the parcel's reason.

**Not tried yet.** The tracker can tell each row's own reason from its position. But the checker's `CarryModel` takes an `outside` or `inaccurate` verdict that comes after its epoch for a report that the proxies took,
so it must first learn to tell the two apart.

**Test.** `FeedEndingsTest.aReportFromOutsideKeepsThatReasonWhenAFaultKeepsItOut`, which is expected to fail.
