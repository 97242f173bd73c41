# cover-60: an area inside an even loss gets no coverage

**Found by** `chaos`, on the load of `PromisesIT.stoppedFeeds…`. A model traced it in the failed run's stored manifest.

**How it showed.** A closed feed had just returned, and 72% of a district's phones were still out, evenly. For one epoch, a circle of 2 km with 10,000 phones had a `null` coverage, which breaks P3.

**Cause.** Three tiles had 200 to 400 missing phones each, and too few counted ones to show. They were stated as wholly lost, and their counted phones fell to the rest of their square, which seemed to have lost none.
A gateway took that for an uneven loss. It takes a loss of about 65 to 90%, which a stopping or returning feed passes through in an epoch or two. So the test failed only now and then.

**Fix.** Such a patch is given counted phones in the proportion of the patches beside it, if so many could be hidden, and its parent has them to spare (`Patches.hiddenBeside`).
The guess is made from stated numbers alone, so storage learns nothing more. It needs cluster version 6, and closed answers keep their bytes.

| 2,400 areas of 8,000 phones, in 12 simulated towns that lost 63 to 96% | `null` before | After | Off by 0.02 before | After |
|---|---|---|---|---|
| Evenly | 379 | 4 | 0 | 0 |
| And half of the villages around lost all | 332 | 5 | 27 | 0 |
| And all of them did, in a healthy countryside | 604 | 230 | 25 | 20 |

**Cost.** A village that lost all its phones, beside a town that lost most, can get the town's coverage.

**What lost,** by reasoning. Stating the tile's own noisy count would show storage more. A new rule in the gateways would have to be tied to the estimator.

**Tests.** `LossShapesTest.norDoesOneThatLeavesTooFewToShowAroundACrowd` failed before. `aDeadTownIsNotGivenThePhonesOfTheCountrysideAroundIt` holds the other half.

## What that left, and a wrong answer behind it

The same test then failed in CI, on the same circle, at a loss of 91%. Its record was gone. The first guess was that the load had changed with the hour.
It had, but that was not the cause: the cluster's random secret was, and which share of the loss an epoch happened to catch.

So the test's own phones were put through `Judgement` directly, under hundreds of secrets for each share. That takes seconds, where a run takes two minutes and gives one secret.
At a loss of 90% the circle had no coverage for 59 secrets of 600, and at any loss for about one in 300. Other towns showed a third flaw, and the worst.

| Flaw | Cause | Fix |
|---|---|---|
| `null` in a heavy loss, as in CI | `Spread` takes a tile for one whose loss is an hour old if its plots lack half of the missing phones that are due. Those were the counted ones times the loss, so at 90% their noise was nine times what the limit allowed for. | The limit grows with that factor. |
| `null` at any loss | Its chi-squared test passed one even tile in 300 for uneven. | One in 100,000, by Wilson and Hilferty's formula. |
| A `coverage` of 0 for a true 0.3 | If no tile of a square, or no square of a district, had 160 phones left, there was nothing beside it to guess from. All were stated as wholly lost. | `HiddenPhones` shares out the parent's number, from the districts down. The patches' own held-back counts, added up, can overrule it. |

Each row has about 1,400 circles and rectangles of 8,000 phones for each share, and each cell is the percentage with no coverage, and that of those off by over 0.02. The old code had 2,100.

| An even loss of | 70%, before | After | 85%, before | After | 95%, before | After |
|---|---|---|---|---|---|---|
| A compact town | 0.2, 0.8 | 0, 0 | 1.1, 5.9 | 0, 0.4 | 2.7, 23 | 0, 0 |
| A wide one | 13, 11 | 0, 0.1 | 10, 40 | 0, 0 | 0.4, 76 | 0, 0.1 |
| Thin and flat country | 25, 7.1 | 0.1, 0 | 13, 45 | 0.1, 0 | 1.8, 68 | 0.1, 0 |

CI's circle now has a right coverage for all of 600 secrets, at each of 90, 95 and 97%. What is still off is [cover-120](bug-cover-120-a-light-loss-is-a-little-off.md).

**Costs.**

- A wholly dead town in live countryside can be given some of the countryside's phones. Of the areas there that got a number, 7% were off by 0.02 to 0.045, where none had been. They are at the edge of a loss, where 0.05 is promised.
- A loss that slopes, or differs by blocks, is found uneven a little less often. Of 14,000 such areas, 17 were off by over 0.05, against 27 before.
- Storage can now learn something of a patch's counted phones below the 160 at which they show, though only where it lacks phones. It is the draw that kept the number from showing, so it is at most what `PatchObserver` sees of a patch that always shows. That study has no observer for this case.

**What lost.**

| Option | Why |
|---|---|
| Each patch's own count, clipped at 0 | By reasoning: it adds 10 phones to every dead tile. |
| The parent's share, even where patches beside it show | By reasoning: a dead village would get the noise of a live town's number. |
| Rounding each guess by itself, to 0 or k | At 97%, 9% of the thin areas were off, since each tile had 8 left. |
| The mean of the even guess and the own counts | It cut the dead town's cost by three quarters, but made 16 even areas wrong for 1. |
| Two deviations, not three, to overrule the even guess | 36 of 2,100 wide areas were off at 97%, for 3. |

**Tests.** `EvenLossTest`. Its eight cases all failed before.
