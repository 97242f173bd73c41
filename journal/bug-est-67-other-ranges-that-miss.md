# est-67: some kinds of range hold under nine times in ten

**Partly open.** Found by a model that read the documents' own figures, by a model tester, and by the study for [est-63](bug-est-63-a-walking-crowd-spills.md).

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

As far as these explain it, the old variance's reach gives up a quarter. Coarse positions get no spill, since `AreaDoubt` allows for them; with it, a network's 1 km squares reached 62% down, for 34%.

Where the contrast is clear, the range of entries goes from none to twice their value more. Those present at first and the entries may also both be at their lowest.
[The manual](../docs/accuracy.md) has each kind's share and width, on other seeds.

**Tests.** `CrowdTrialTest.soItDoesAroundRiders` and `soItDoesAlongALineOfPeople`, and `LoneCrowdTest` for visits. `./study ClusterStudy` asks a running cluster.

**Cost.** Against estimator 1, the median width of 1 km squares grew by 2 and 22% in the cities of 400,000, by 27 and 14% at 4 million, and by 19 and 26% where they are quiet.
That of 20 minutes' visits grew by 17% at 400,000, and of one minute's by up to 38% at 4 million.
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

## Still open

- **Phones with no position.** The range stops at twice an area's share of them. Nothing stored tells where they are, and holding them all would add about 4,000 to every range in a city of 4 million.
  `UnplacedPhonesTest` is marked as expected to fail.
- **Forecasts on real series.** A blank place that fills holds as little as 65%, and an undeclared match 71% an hour ahead. Both rows are chosen by what happened afterwards, which no past shows.
  Of the rows that are not, the gym holds 86% an hour ahead, and the arenas 84% on a first day. Nothing was tried.
- Visits to quiet squares held 82% in Halvern at 4 million, of 22 squares. On one seed, the forecasts of Port Ansel's drawn station held 40 to 46%. Neither was traced.
- One named place of 58 held under 70%. It was not measured again.
