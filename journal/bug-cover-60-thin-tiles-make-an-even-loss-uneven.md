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
