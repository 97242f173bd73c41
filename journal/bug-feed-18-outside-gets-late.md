# feed-18: `outside` and `inaccurate` reports get `late` or `unavailable` after a fault

**Found by** the `record` tester, a model. The manual says that such a report keeps its reason even if it is also late or shed. No count was wrong.

**Cause.** That held for what `Feed` refuses at once. When a parcel was refused later, `VerdictTracker.refuse` gave all its rows the parcel's reason.

**Fix.** The tracker tells a row's own reason from its position, when the row is too old to be sent again, too far ahead, or shed by the proxies.

**What stays.** A row that a fault or full proxies kept out while it could still count gets the parcel's reason. Its phone should have left, or stayed in the total, and the verdict is the only sign that it did not.

**Test.** `FeedEndingsTest.aReportFromOutsideKeepsThatReasonWhenAFaultKeepsItOut`.
