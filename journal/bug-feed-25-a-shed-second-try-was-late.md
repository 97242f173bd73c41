# feed-25: a report that missed its epoch and was then shed was `late` or `unavailable`

**Found by** the model that reviewed the tests, with `chaos --seed 3 --once-each --faults overload` on starved cores.

**How it showed.** Three reports that were 5 s old were refused as `late`, where the carry would have taken them.

**Cause.** The rows of a parcel that misses its epoch try the open one. Those that this epoch shed were given the parcel's reason, and its epoch.

**Fix.** They are `overloaded`, and name the epoch that shed them, as in [feed-19](bug-feed-19-shed-report-names-the-wrong-epoch.md).

**Test.** `OverloadTest.aReportThatMissesItsEpochAndIsShedByTheNextIsOverloadedThere`.

**Cost.** None.
