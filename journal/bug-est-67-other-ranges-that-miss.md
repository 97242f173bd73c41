# est-67: some kinds of range hold under nine times in ten

**Fixed,** but for its [limits](#limits). Found by a model that read the documents' own figures, by a model tester, and by the study for [est-63](bug-est-63-a-walking-crowd-spills.md).

## Along lines, around riders, and visits: fixed

**How it showed.** The tester drew squares of 1 km that began 15 m from a line of people, among 1,500 phones a km². The range missed beside 12 of 12 motorways and 6 of 12 queues.
A wider study found squares that just hold the line as bad, and dense towns worse: down to 3%. The ground around riders held 83%, and visits beside a line or around a venue about 55%.

**Cause.** Estimator 2's first `Spill` raised its contrast to a power that grew with the area's breadth, so a 1 km square needed a huge one.
It also let a light region cancel a heavy one, though a line makes only some of an outline's regions heavy. And the entries' error ignored the spill.

**Fix.** About 58,000 answers were dumped with their stored objects, from seeds 1 to 3 and 100,000 to 4 million phones. A greedy search over some thousands of sums that storage could add up
chose these terms, which add in quadrature. The constants were then fitted so that every kind held, and 1 km squares grew by under a fifth.

1. Each cut region's excess over its uncut neighbours, beyond the holdback's noise and never negative. It weighs most if the outline halves the region.
2. A share of the cut 400 m regions' own weight, where roads run unseen.
3. The users on that side, by the square of the 200 and 400 m regions' contrast.
4. Upwards only: everybody in the cut regions, if nothing shows anybody beyond them.

As far as these explain it, the old variance's reach gives up a fifth. Coarse positions get no spill, since `AreaDoubt` allows for them; with it, a network's 1 km squares reached 62% down, for 34%.

Where the contrast is clear, the range of entries goes from none to twice their value more. Those present at first and the entries may also both be at their lowest.
[The manual](../docs/reference/accuracy.md) has each kind's share and width, on other seeds.

**Tests.** `CrowdTrialTest.soItDoesAroundRiders` and `soItDoesAlongALineOfPeople`, and `LoneCrowdTest` for visits. `./study ClusterStudy` asks a running cluster.

**Cost.** Against estimator 1, the median width of 1 km squares with 500 people or more grew by 2 to 17%, and that of their visits by 5 to 24%.
That is over both cities at 400,000 and 4 million phones, on a match day and at the rush hour, with windows of 1, 5 and 20 minutes (seed 2401).
Counts have 27 columns, where 0.5.0 has 11. That time was not measured. The range around a venue in a thin city is up to 12 times the truth.

| Tried, and dropped | Result |
|---|---|
| Keep all of the old reach | Several kinds held only 84 to 87%, and quiet squares grew by a quarter. |
| Scale the old variance down everywhere | Quiet squares held 80%. |
| A signed excess | The ground around riders, and beside a motorway, held 78%. |
| Leave out term 2, 3 or 4 | The worst kind held 67, 64 or 45%. |
| Widen visits both ways from a contrast of 0.08 | Those of 1 km squares were over half as wide again. |
| Gains about an eighth higher | At the rush hour, 1 km squares grew by up to 36%. |
| Term 4's power in proportion to the breadth | A corridor 60 m wide along a motorway held 72 to 78%. |
| A whole tile's excess | The fit gave it no weight. |
| The weight of fast objects | The search never chose it, so no motion classes are read. |

## Visits to quiet and empty ground: fixed

**How it showed.** Twenty minutes' visits to a dense city's quiet squares held 85%. On empty ground they held 22% beside a line of people, and 50% around a venue.

**Cause.** A quiet area's vectors are of wide regions, whose one road may miss it or lie wholly in it. And beside a crowd, the range stopped a few people short of nobody:
its belief never reached 1, and the area's part of the rest object could not be outside.

**Fix.** `EntryEstimator` widens the range downwards as far as the area is quiet, and upwards as far as it has only a sliver of its regions. From a clear contrast, it holds nobody exactly.
Busy squares no longer add both errors in full, nor pay for excess that the holdback explains. A small area reaches further up, since venues of riders held only 84% of 252 answers.

On two fresh seeds, visits to quiet 1 km squares hold 90% or more. On empty ground they held 94% of 130 areas, and then 88% of 129.

**Tests.** `LoneCrowdTest.soItDoesThatNobodyWasOnTheEmptyGroundBesideACrowd`, and `EntryEstimatorTest.theRangeHoldsThatItsTilesRoadMissesAQuietArea`.

**Cost.** The range of a 250 m square is half to three quarters as wide again. A gateway's sums of an hour have 8 columns of entries, for 6.

## Forecasts an hour ahead: fixed

| Cause | Fix | The range held, before and after |
|---|---|---|
| The range followed a trend for only 15 minutes. | With no like day, it holds a lasting change going on. | A place that has begun to fill on a first day: 62, 71 and 77% in the worst three series, then 91, 96 and 90% |
| A blank was learned as 43 people. | A range that reaches a blank holds nobody. | The gym: 86, then 90% |
| A crowd on few days is too rare for the errors' 95% point. | The range holds what followed two of the like moments. | Undeclared matches: 71, then 82% |

`ForecastTest` has a test of each. The rules were chosen on these series, and no value changed.
The drawn station, which once held 40%, held all of its 34 forecasts on seed 2401.

**Cost.** With weeks of history, the interval score is from 9% better to 3% worse, the latter in Hangzhou. On a first or second day it is up to 8% worse.
While a place first fills, its range for an hour ahead is up to twice as wide.

| Tried, and dropped | Result |
|---|---|
| Widen every learned range by a fifth | The gym held 90%, but scores were up to 10% worse. |
| Hold the like moments' falls too | Undeclared matches held 88%, but Hangzhou's score was 7% worse. |
| Carry on only a steady trend | A first fill held 83 to 88%. |

## A dense city's quiet ground: fixed

Its squares held 81 to 91%, and now hold 91% or more. [Estimator 3](estimator-3.md#quiet-ground) has the table and its cost. `QuietSquaresTest` tests it.

## Phones with no position: fixed

The range stopped at twice an area's share of them, though all may be in one station. Holding them all would add about 4,000 to every range in a city of 4 million.

The proxies know each one's last tile, and already stated them as missing there, held back. A tile with over twice its share now says that they may all be in one place.
An area that cuts it then has no `coverage`, and its range no top, unless it is large enough for them not to matter. Storage learns no new kind of number.

**Test.** `PlaceOfLossTest.aSmallAreaMayLackThemAllThoughTheyAreUnderTwoPercentOfTheirTile`. It replaced one whose manifest named no tile.

## Limits

- **Quiet 1 km squares are wide.** Their median width was 8 to 42% over estimator 1's, and for a few minutes' visits mostly 20 to 50%.
  Three in ten have nothing stored around them, and so look like a lone crowd. Believing that less took lone crowds over 600 m wide to 83 to 89%, and asking for more evidence took them to 57%.
  `QuietSquaresTest` has twins: 256 phones over a whole tile, or all in one square of it, store the same bytes. Estimator 1's range misses the second. That test replaced one that asked for nearly estimator 1's width.
- **A crowd that has yet to come.** A blank place that fills holds 74%, an undeclared match 82%, and the arenas' first days 87%.
  `UnforeseenCrowdTest` has twins whose input is the same until the crowd comes, so a range that held it would have to at every calm place. The first forecast after that holds it.
- One named place of 58 held under 70% on seed 1301. On seed 2401 none of 63 did, and one of 104 for stayers. All together hold 99%, so that is within the one in ten. It was not traced.
- **Phones that never had a position.** Their rows are the same wherever they are. The range allows for twice an area's share, and `max` holds them all.
