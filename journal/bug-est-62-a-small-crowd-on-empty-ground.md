# est-62: a drawn area's range can miss a small crowd on empty ground

**Found by** a model, in [a replay of real series](forecast.md#a-real-clusters-replay) that also asked about each place as a drawn area.

**How it shows.** Phones stand still in a box of 300 by 200 m, with nobody around it. Every answer is `complete`, and `min` and `max` are right.

| Phones | The drawn box reads | Epochs in range, of 20 |
|---|---|---|
| 330 | 56 (0 to 176) | 6 |
| 520 | 253 (97 to 440) | 0 |
| 600 | 360 (159 to 596) | 18 |
| 1,500 | 1,262 (372 to 2,028) | 20 |

A forecast starts from that estimate, so its range misses too.

**Cause.** A crowd of a few hundred that lies across the edges of regions is released only in a wide one. The estimate spreads it over that, and from 400 m up gives such a region no lean.
The same objects come from a thin suburb, so a range that holds both would be wider there too.

**How far it goes.** About 1,000 lone rectangles went through the real cloak. Cells are the share in range.

| Breadth | 150 to 299 phones | To 599 | To 1,199 | To 3,000 |
|---|---|---|---|---|
| Under 150 m | 52% | 77% | 97% | 100% |
| To 300 m | 33% | 54% | 90% | 98% |
| To 500 m | 0% | 12% | 74% | 87% |
| To 1,200 m | 0% | 1% | 5% | 44% |

**Tried.** Widths are medians for random squares in a city of 400,000.

| Range | Worst cell | Width: quiet squares | 500 m | 1 km |
|---|---|---|---|---|
| As it is | 0% | 49% | 34% | 29% |
| `high` is at least four hidden crowds | 5% | 87% | 34% | 29% |
| It takes in four, in quadrature | 19% | 131% | 52% | 39% |
| Regions of 400 m lean | 0% | 50% | 35% | 29% |
| The last two together | 93% | 132% | 52% | 41% |

The last held 94% on a new seed, but was not merged, for two reasons.
The ground around a venue then holds only 82 to 84% at 400,000 phones, probably since wide leans cancel true ones; a sum of their own may mend that.
And random squares hold 98.9%, where `TrialsTest` allows 97%.

**Fixed** in estimator 2, with [est-63](bug-est-63-a-walking-crowd-spills.md), which has the method and its cost. Where no region outside the area shows anybody, the range holds all the cut regions' people being inside.
`value` reads as low as before. Epochs of estimator 1 keep their answers.

**Tests.** `LoneCrowdTest.theRangeHoldsThem`, and the small crowds of `CrowdTrialTest`.
