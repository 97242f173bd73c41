# est-70: on a network's events, a crowd between two wide cells is out of range

**Fixed, but for [a limit](#the-limit).** Found by a model tester.

**How it shows.** 3,000 phones stand 1,900 m from each of two cells' points, whose accuracy is 2,100 m. A circle around them reads 210 (25 to 2,169). A simulated stadium's 1,610 read 15 (0 to 603).

`./study CellStudy` then showed worse. Among 300 GPS phones a km², the range held a crowd on cells of 1, 2 and 3 km in 72, 26 and 1% of answers. A lone one often read as too few to count.

**Causes.**

1. `AreaDoubt.widen` multiplied the positions that were counted in the area. At a cell's edge, hardly any are.
2. A tile states its coarse positions only from about 180. A wide cell spreads a crowd more thinly, so the manifest stated part of it, or nothing.
3. A position errs twice, by the cell's point and by the spread. The first fix looked only one accuracy far.
4. A thin square's blur is noisy. The stadium's cells have an accuracy of 495 m, which was stated as 122 to 436 m.

**Fix,** in estimator 2 and from cluster version 6.

- `ThinTiles` sums the tiles of a square that show nothing alone, and holds that sum back once, like a tile. It joins the square if it has 120 marks of blur, and clearly more than its share of the feed's.
  Each choice is made on held-back numbers. No stored format changes.
- `Strays` takes the squares within 2.3 accuracies of an area, and the named crowds beside it. It allows for the blur's noise, and for the positions that no square states.

On a real cluster, the tester's 3,000 now read 221 (25 to 4,412). [The manual](coarse-positions.md#the-runs-of-release-070) has the study.

**Tests.** `CellTrialTest`, `NetworkStudyTest`, `DoubtedAnswersTest`, and `WitnessesTest` for the new sum. `ManifestPartCheck` allows a square that one more term.

**Cost.**

- A phone in a thin tile is in one more held-back count. Given each whole square's sum, the observer that knows every event is sure of 6.3% of 8-hour stays, for 4.1%. A GPS phone's figure is 6.4%.
- A blank area within reach of wide cells is `unknown` to a watch, where it was `withheld`.
- On a network's events, areas of under 1,000 phones reach a tenth to a quarter further up. Squares of 1 km with more are as they were.
- A GPS feed that falls back on cells pays, once its tiles show that. In a town of 40,000 with cells of 1 km, a 1 km square's `high` is 1.16 times its value with up to 5% fallbacks.
  With 8% it went from 1.5 to between 2.2 and 3.6 times, and with 15% from 3.9 to about 8. On cells of 3 km, those reach 5.8 and 11. Each is of two runs. With 0.5% on cells of 3 km, a town of 200,000 went from 1.1 to 1.5.

| Tried, and dropped | Result |
|---|---|
| Hold every named crowd within its blur, however small | It mended nothing, and a 1 km square's top went from 83 to 137% over its value. |
| Name each tile that stands out from its square | It gained nothing on the widest cells. |
| Judge a square by the share of phones with no velocity | A model tester found that it hid crowds among rows with no speed, and took 8% fallbacks to 5.4 times. |
| Drop thin tiles with under one position in fifty | Among 1,500 GPS phones a km², cells of 3 km held 52%. |
| Have gateways pass over squares with only the usual fallbacks | Those still paid, and cells of 3 km held 69%. |

## The widest cells, and positions that lie evenly

[Estimator 3](estimator-3.md#wide-cells) makes `high` a bound there, and states thin squares where one cell's spread covers all the ground. That entry has the gain and the cost.
Its first form added the bound to the value, and capped it by the total less the stated squares. A dense town then held only 77%, mostly by a few dozen phones.

**Tests.** `CellTrialTest.soItDoesOnTheWidestCells`, and `WitnessesTest.unlessTheirCellsReachOverAllOfItsGround`.

## The limit

A crowd that leaves under about 180 positions in every square is stated nowhere, as one of under about 1,000 can be on cells of 6 km. The holdback exists to hide so few.

`CellTrial.twins` gives each such town a twin with no crowd. Its phones stand about where the crowd's positions were spread to, and fall back on cells of 2 km: 1.8% of a town of 44,000.

| Of 25 crowds of 700 to 800, with four circles each | Crowds | Ranges that hold the truth | And the twin's |
|---|---|---|---|
| The twin stores the same blocks and manifest | 8 | 6% | 100% |
| It does not | 17 | 100% | |

So every miss is of a town whose twin stores the same. One circle of 300 m has 780 phones, and its twin's has 28. A range that held the first would add 800 to every small area of any town with a few fallbacks.
The twins' reports do differ, in their accuracy and their cells' points, so this is a limit of what is released, and not of the input.

| What could tell them apart | Why it was not built |
|---|---|
| State the whole area's positions on very wide cells | In a city, a few in ten thousand on such cells would add a crowd to every range. |
| Tally coarse phones by their cell's point as well | A phone would be in one more count. The last such count took an observer from 4.1 to 6.3% of stays. |

`CellTrialTest.aSmallCrowdIsMissedOnlyWhereATownWithoutItStoresTheSame` has the same crowds as the marked test that it replaced, and the same 90% for all but the twins.
