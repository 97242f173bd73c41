# est-12: overload at a window's end multiplied visitors who had left before it

**Found by** the `clients` tester, a model, after a review had pointed at it.

**How it showed.** 3,000 came and left with nothing shed. A window that ended in a later overload read 4,773 (4,628 to 4,918).

**Cause.** `VisitorWindow` divided all visitors by the mean of the shares that were taken at its two ends.

**Fix.** The visitors are scaled by the highest share in the window. Those who passed while fewer were taken are added, run by run, from that run's arrivals.

**Test.** `PlaceVisitorsTest.visitorsAreScaledByTheShareThatWasTakenWhenTheyCame`.

**Attempts that failed.** The mean share over time still scales those who came before the overload.

**Cost.** The estimate reads each epoch of the window once more, from memory.
