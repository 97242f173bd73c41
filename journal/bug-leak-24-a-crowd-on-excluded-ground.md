# leak-24: a crowd on excluded ground shows in the rest object

[The design](excluded-ground.md#what-shows) has the figures. It was listed as a limit, and may well be one: while the total is exact, leaving the crowd out shows each visitor.

A reviewer, a model, moved it. A limit needs a measurement of what every fix would leak, and the other options were only argued. One was not weighed at all: a total that is held back while any ground is excluded.

**The way round a scope is closed.** A key for a distant area read the crowd from `max` and `count`. [est-50's fix](bug-est-50-an-excluded-crowd-raises-distant-estimates.md) takes the rest object's weight out of every area's numbers but the whole service area's.

**Most of what is left is a limit.** An excluded phone is in no region, whatever is done with the total or the rest object. So the regions' summed weight is a floor under every fix, a held-back total included.
`./study ExclusionStudy` now measures it, for 400 phones in an excluded building (200 and 100 trials):

| The observer reads | 40,000 phones | Noticed | 400,000 | Noticed |
|---|---|---|---|---|
| The fall in all regions' weight: the floor | 233 ± 93 | 82% | 325 ± 195 | 68% |
| The rest object | 259 ± 93 | 82% | 343 ± 195 | 68% |
| The rest object, less the leftovers and the stated blank tiles | 383 ± 90 | 99% | 363 ± 193 | 69% |

So holding the total back would gain nothing, and would drop counted phones from every object. The last row is the price of right estimates: in a thin city a third of the crowd comes from blank tiles, and used to hide there.
What lies above the floor is [still a bug](review-of-limits-and-scopes.md).

**Test.** `ObserversTest.anExcludedCrowdShowsNoMoreThanItsAbsenceFromTheRegions` is expected to fail: of 400 phones, 146 show above the floor.

Late reports from excluded ground were also said to show in their tile's `coverage`. `LateOnExcludedGroundTest` sends such reports, and only the whole service area lacks them.

## An attempt: a coarser number for the blank tiles

The stated number was made coarser in two ways, on the cloak's output for 200 nights with a crowd of 400 and 200 without, among 40,000 phones.
This observer takes the best linear mix of the rest object, the releasing tiles and that number. The error passes into every blank tile's estimate, and those tiles hold 36% of this city.

| The number is | Noticed | Its error (root mean square) |
|---|---|---|
| As shipped, ± 30 | 100% | 0.2% |
| Under 8 times the noise | 94% | 1.6% |
| Under 16 times | 90% | 3.3% |
| Rounded to steps of 5% | 94% | 1.5% |
| To steps of 12% | 88% | 3.5% |
| Not stated: this observer's floor | 86% | |

Neither was kept. The crowd is still noticed about nine times in ten, while one exclusion makes the whole countryside's estimate less exact.
Rounding is also flattered here. The observer looks every ten minutes, and the number wanders by ± 300, so one that read every epoch could average the steps away.
