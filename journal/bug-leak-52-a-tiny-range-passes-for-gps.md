# leak-52: a cell with a tiny range passed for GPS

**Found by** a tester, a model. 300 events on a cell with `range` 23 and `samples` 2 made a stored region of 100 m, with no `blur`. In one real plan, 2,125 of 16,129 cells came out at 100 m or better.

**Cause.** Any range of 10 m or more was believed. OpenCelliD's is the spread of its measurements, and a range in kilometres can pass 10 too.

**Fix.**

- In a plan with `samples`, a range under 250 m is none. The cell takes `--cell-range`, or its events are `inaccurate`.
- A plan whose ranges have no unit, and never reach 100, is refused: they may be kilometres.
- No cell's accuracy is under 104 m, so at the default `--min-cell` its events are always coarse.

The last rule alone was rejected, since it would only move the false region from 100 m to 200. Refusing all small ranges would lose operators' real indoor cells. The 250 m is a judgement, and was not measured.

**Test.** `CellNamesTest.aCellThatServesAllAroundIsNeverAsFineAsAFix`.

**Left.** Under a larger `--min-cell`, a cell whose accuracy is below it is treated like any fix of that accuracy.
