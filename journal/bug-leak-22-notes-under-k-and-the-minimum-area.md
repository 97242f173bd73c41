# leak-22: a place's notes went under k and the minimum area

**Fixed,** with [est-47](bug-est-47-light-traffic-at-the-edge.md). **Found by** a reviewer, a model, by reading `PlaceCloak`.

**Cause.** Two notes were added to a number that storage has, so it could subtract that. What was left had noise, but no floor of k. At `holdback` 0, 500 visits with one at the edge were stored as 500 and 501.
The edge was also a rim of 12 m, which is under a hectare for a square under 220 m a side.

**Fix.**

- Each added count is *bottom-coded*: raised to k - 1. All counts under k are then stored alike, and no phone moves one by more than it did.
- A few phones can make k visits. So the edge's visits count each phone once until the phones pass a secret threshold, as those of `visits` must.
- The first band of `returns` had that fault too. One phone can be in it six times, so it counts each phone once unless it is over 6 × (k - 1).
- A phone could be counted twice in one slot as refused, or as spent. It is now taken off when it wakes, or is given an entry back. No test has these two cases.
- A small place's rim is widened until it covers the minimum area, in each separate part.

| Option | Why it lost |
|---|---|
| Add nothing while the count is under k (not built) | The k-th phone moves the note by k, which is more than the noise's deviation. |
| Plain counts with blanks (not built) | A blank hides about 100 phones, where the floor hides 19. Every range would have to hold them. |
| Cap the edge's visits at six for each phone past the floor (not built) | An observer with 19 busy phones makes one stay move the note by six. |
| Blank the first band of `returns` up to 6 × (k - 1) (built) | 200 who stepped out were sometimes taken for new visitors, and a value never falls: 4,576 for 4,440. |
| State no edge for a small place | With none stated, the range of visitors holds under 70% of the time at 11 of 113 squares. With the wider rim, at none. |

## Cost

`PlaceStudy` on seeds 1101 to 1104, which no choice had seen. "Before" is commit 3a118e66. No constant was fitted again.
Every row below now holds 93% or more, and every row of forecasts 92%. Before, two rows of 24 and 96 answers held 58%. Median errors rose by 0.3 points at most.

| Median width, before → after | Halvern, 400,000 | Port Ansel | Halvern, 4 million | Port Ansel |
|---|---|---|---|---|
| Landmarks: present, 500+ | 8 → 8% | 14 → 18% | 10 → 11% | 10 → 11% |
| Landmarks: present, 150 to 499 | 27 → 45% | 31 → 54% | 23 → 38% | 22 → 37% |
| Landmarks: visitors, 500+ | 65 → 70% | 50 → 52% | 32 → 35% | 29 → 31% |
| Landmarks: stayers, 500+ | 31 → 34% | 22 → 26% | 12 → 14% | 12 → 12% |
| Landmarks: stayers, 150 to 499 | 45 → 58% | 63 → 83% | 40 → 56% | 39 → 50% |
| Streets: present, 150+ | 32 → 67% | 38 → 56% | 33 → 58% | 29 → 47% |
| Streets: visitors, 500+ | 97 → 192% | 58 → 178% | 71 → 176% | 57 → 147% |
| Streets: stayers, 500+ | 172 → 307% | 103 → 260% | 33 → 63% | 33 → 48% |
| A quiet day: visitors, 400 to 1,200 | 56 → 59% | 103 → 169% | - | - |
| A quiet day: stayers, 400 to 1,200 | 146 → 307% | 119 → 289% | 96 → 236% | - |

The streets pay most. The rim of a 110 m square is now over four fifths of it, so nearly all who pass through may be strays, and may stand for others who were missed.
The rim alone, with no holdback, took `PlaceErrorStudy`'s median range of visitors from 33% to 37%. The other changes were not measured one by one.
These ranges hold far more often than nine times in ten. A fit that knows the rim's width could narrow them, and was not tried.

**Tests.** `PlaceCloakTest.withNoHoldbackFewerThanKAtTheEdgeLookLikeNone`, `withNoHoldbackManyVisitsOfFewerThanKPhonesLookLikeNone` and `theEdgeOfEachPartCoversTheMinimumArea`.
