# est-70: on a network's events, a crowd between two wide cells is out of range

**Open.** Found by a model tester.

**How it shows.** 3,000 phones stand 1,900 m from each of two cells' points, whose accuracy is 2,100 m. A circle around them reads 210 (25 to 2,169). A simulated stadium's 1,610 read 15 (0 to 603).

**Cause,** from reading. `AreaDoubt.widen` multiplies the positions that were counted in the area, as if its crowd stood at the middle of its cell. At a cell's edge, hardly any are.

**Tried.** Nothing yet. The range could hold every named crowd that is within its accuracy of the area. But a manifest names only crowds of three times the usual load, so proxies may have to state more.

**Test.** `DoubtedAnswersTest.theRangeHoldsACrowdAnywhereWithinItsAccuracy`, marked as expected to fail.
