# est-24: the mean of a place that is empty between trains was out of range

**Found by** the `t-clients` tester, a model.

**How it showed.** With epochs of five minutes, 66 of 750 ranges missed at a station, and 202 in the tester's own run. A mean of 119 read 151 (124 to 183).

**Cause.** A blank's reach downwards was added to the holdback's noise as an independent error, which nearly swallows the smaller one. But an empty place is at the very end of that reach, so the noise decides whether it is in range.

**Fix.** The range of a mean also holds the range that it would have if every blank were nobody.

**Test.** `PlaceVisitorsTest.theMeanOfAPlaceThatIsEmptyBetweenTrainsIsInRange`, in which 23 of 100 had missed.

**Cost.** Such a mean's `low` is lower, by about the noise.
