# est-52: A predicted cell can disagree with the named place around it

**Found by** a simulated first match on a real cluster. **Fixed.**

Three minutes after the whistle, the stadium was forecast at 508, and turned out at 513. One cell inside it was forecast at 1,145 (0 to 1,452), and turned out at 62.

A cell's own fall is within its noise for minutes, so it must borrow the pace of a larger crowd. It borrowed its square's, and that had three holes. `LeavingCrowdTest` has a case for each.

| Cause | The rule now |
|---|---|
| The square's pace was its loss over five to ten minutes, most of them before the whistle. And those who have got up stay in it for two more. | The pace is that of its people who are not on foot, over the last one to two minutes. |
| Ten minutes in, the walkers no longer double, and the square was no crowd any more. | A square with walkers also counts if its seated people fell in both stretches. It gets the slower pace. |
| A named place's count shows the fall about 40 s before any walker keeps a vector. | An area also borrows the pace of a named place that covers over a quarter of it, if that has an outline of at most 24 cells. |

Halvern at 400,000 phones, 15 minutes ahead. Each figure is the fullest cell's forecast, then what it turned out at. The named place was given the true count, with no holdback.

| After the whistle | Before (seed 7) | The first two rules (seed 7) | All three (seed 9) | The named place (seed 9) |
|---|---|---|---|---|
| 90 s | 1,164; 216 | 1,164; 216 | 478; 202 | 2,411; 1,014 |
| 120 s | 1,080; 189 | 221; 189 | 150; 159 | 763; 853 |
| 180 s | 1,032; 110 | 321; 110 | 92; 99 | 474; 539 |
| 240 s | 975; 74 | 431; 74 | 86; 64 | 476; 310 |
| 600 s | 634; 37 | 0; 37 | | |

In Halvern's study of areas (seed 601, with no named place), the drawn stadium's error went from 0.49 / 0.44 of that of the same as now to 0.46 / 0.38, 5 / 15 minutes ahead. In Port Ansel it went from 0.60 / 0.52 to 0.63 / 0.46. No other row moved.

**Cost.** A gateway that predicts reads one more epoch of a partition each minute. Each epoch it reads two blocks of places, and the last five minutes of at most 32 places in every 1,024.

**Not built.** Capping a cell by the place's whole forecast would take that place's twelve weeks for every heat map. And the square's own trend, read epoch by epoch, is no better guide: asked about as an area, it read 50 at 120 s and 3,904 at 180 s.
