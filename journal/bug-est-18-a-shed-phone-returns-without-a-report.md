# est-18: a shed phone entered a named place again with no report

**Found by** a model that reviewed the tests. It came with the fix of [est-5](bug-est-5-shed-phones-scaled-twice.md), so no release has it.

**How it showed.** `chaos --seed 3 --once-each --faults overload` stored 6,028 visits to a station that had at most 5,464.

**Cause.** Once shedding eased, a phone that had been shed was merely silent. At a place with no `min_stay`, that was enough to begin a new visit, though the phone might have left.

**Fix.** A stay that shedding cut short goes on only with a new report, as it already did under a `min_stay`.

**Test.** `VisitsTest.aShedPhoneMakesNoNewVisitUntilItReports`. The same `chaos` command, run once more, found no wrong number for a place.

**Cost.** After an overload, a place lacks each shed phone until it reports, as an area does.
