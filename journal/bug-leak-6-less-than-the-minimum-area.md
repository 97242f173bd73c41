# leak-6: regions and places with less than the minimum area

**Found by** the `privacy` tester (regions) and the `leads` tester (places), both models. **Places are fixed. Regions are still open.**

## Named places: fixed

**How it showed.** A 12 m room with an empty hectare 20 km away was accepted as a place, and so was a strip 0.5 m by 21 km. A partner got `min` 138 for 144 m².

**Cause.** `CatalogValidator` tested only the total area.

**Fix.** Each separate part of a new place must cover the minimum area, and be a twentieth of its side wide on average (twice its area over its outline). The width
keeps out the strip, and a room tied to a distant field by a thread. Stored places are not held to it: they can't be removed, so they would stop every later change, revocations too.

**Cost.** A real outline with a small outbuilding is refused, until that part is left out or joined.

**Left.** A room on a thread to a hectare within about 1.8 km passes. No rule on shape can tell which ground is empty: a square hectare with one room in use is as telling.

**Tests.** `CatalogTest.aRoomWithADistantFieldAndAThreadAreRefused`, which failed before, and `aPlaceThatAnEarlierReleaseTookDoesNotStopOtherChanges`.

## Regions at the edge: open, not yet attempted

**How it shows.** 200 phones stand in the north-west corner of Halvern's service area. A question about 620 m² gets `min` 100. k and the holdback hold.

**Cause.** Cells are the globe's. The service area cuts them, and `TileCloak` releases whatever is left.

Three fixes were weighed on paper. None was built, for lack of time.

| Fix | What it needs |
|---|---|
| A position in a cut cell is `outside` | Readers must learn that the rim is not served, or they give a confident 0 for people who are inside `bbox`. Old epochs did serve it, so it needs a mark in `Rules`. `Feed.serves` and the checker must agree. |
| A cut region releases nothing, and passes its users up | Estimators take a wide object for its children's small leftovers, so they need that mark too. A cut tile has no parent: its crowd would break `max`, and needs the first fix. |
| Round `bbox` outwards to whole cells | Cells differ in width from band to band, so no one box does it. |

The first looks the smallest. It is a new version of the manifest.

**Test.** `EdgeRegionsTest`, expected to fail: it finds a region of 1,357 m².
