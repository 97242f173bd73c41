# est-70: on a network's events, a crowd between two wide cells is out of range

**Partly open.** Found by a model tester.

**How it shows.** 3,000 phones stand 1,900 m from each of two cells' points, whose accuracy is 2,100 m. A circle around them reads 210 (25 to 2,169). A simulated stadium's 1,610 read 15 (0 to 603).

**Cause,** from reading. `AreaDoubt.widen` multiplies the positions that were counted in the area, as if its crowd stood at the middle of its cell. At a cell's edge, hardly any are.

**Built,** in estimator 2. `Strays` finds the squares and the named crowds that are within their blur of an area.
The range holds a cell's load from each such square, and all of each such crowd with a blur of 600 m or more. `DoubtedAnswersTest` has both cases.

**Still open.** On a real cluster the tester's 3,000 still miss: they read 166 (0 to 1,687). The range seems to gain one cell's 1,500 and not the other's; that was not traced.
Allowing for the tiles that a square leaves out gave tops of 1,717 and 2,941, and was dropped.

Also, the stated blur is a mean over all the positions in doubt, old fine fixes included. In a simulated town of 50,000 it is 240 to 520 m at the stadium,
whose 750 phones read 28 (0 to 603), in four of nine looks. No named crowd was within its blur of it. Proxies would probably have to state each square's worst accuracy, held back like its other sums.

**Tried, and dropped.** Holding every named crowd within its blur, however small that is, mended none of those looks.
At 500,000 phones it raised the top of a 1 km square's range from 83 to 137% over the value.

**Cost.** A blank area within reach of wide cells is `unknown` to a watch, where it was `withheld`.

**Test.** `NetworkStudyTest.theRangeHoldsASmallTownsStadium`, marked as expected to fail.
