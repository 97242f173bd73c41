# ops-71: in a half-hour zone, flows can miss the next midnight

**Found** by a tester, which is a model, on 0.7.0, twice. `set flows=on` at 23:35 in Asia/Kolkata held from the midnight after next, as the command did print. In Asia/Dhaka it held from the next.

**Cause.** Flows are turned on at a whole hour of UTC, when the holdback's noise is drawn anew. That is 00:30 there.

**Open.** No fix was tried.

**Test.** `FlowsAtMidnightTest.alsoInAHalfHourZone`, marked.
