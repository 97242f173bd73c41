# est-34: a crowd that stepped out of a place and came back was surely new

**Found by** the `t-clients` tester, a model.

**How it showed.** With no fault, 3,000 different visitors read 4,494 (4,173 to 4,854) if half had left, or been silent, for three minutes since the last ladder. They read 4,462 (3,970 to 5,000) for good
if one crowd had left just before the window, and another had stepped out just after its start.

**Cause.** After the last ladder, only those who were away at it could be coming back. Between two of a ladder's starts, the returns were spread evenly over the departures.

**Fix.** `VisitFlow.mayBeBack` finds those by whom the phones present rose again after a fall. After the last ladder the range holds them being the same people. Between two starts it holds them all being on either side of the window's.
The value and the `count` are as they were, since a second train looks just the same. That is listed under [est-25](bug-est-25-shed-phones-came-back-as-new-visitors.md).

**Tests.** `PlaceVisitorsTest.aCrowdThatStepsOutAfterTheLastLadderMayBeBack` and `thoseWhoCameBackMayAllBeOnOneSideOfTheStart`.

**Cost.** On recordings of the study's seeds, no row's median width grew by more than 0.8 points, and no row of visitors held less often.
