# ops-71: in a half-hour zone, flows can miss the next midnight

**Found** by a tester, which is a model, on 0.7.0, twice. `set flows=on` at 23:35 in Asia/Kolkata held from the midnight after next, as the command did print. In Asia/Dhaka it held from the next.

**Cause.** Flows are turned on at a whole hour of UTC, when the holdback's noise is drawn anew. That is 00:30 there.

**Open: the day can't be had whole.** The day's flows need [the raised holdback](flows-privacy.md#the-other-counts) in each of its epochs, and an hour of UTC has one set of rules.
At 23:35 the hour that holds midnight has begun, and its first epochs are decided under the usual holdback. So flows from that midnight would either spend more than the stated ε until 00:30, or lack the day's first half hour.
The second needs days that begin late, in the proxies' schedule and the gateway's calendar, and was not built.

**Test.** `FlowsAtMidnightTest.alsoInAHalfHourZone`, marked.
