# leak-6: regions and places with less than the minimum area

**Found by** the `privacy` tester (regions) and the `leads` tester (places), both models. Both are fixed.

## Named places

**How it showed.** A 12 m room with an empty hectare 20 km away was accepted as a place, and so was a strip 0.5 m by 21 km. A partner got `min` 138 for 144 m².

**Cause.** `CatalogValidator` tested only the total area.

**Fix.** Each separate part of a new place must cover the minimum area, and be a twentieth of its side wide on average (twice its area over its outline). The width
keeps out the strip, and a room tied to a distant field by a thread. Stored places are not held to it: they can't be removed, so they would stop every later change, revocations too.

**Cost.** A real outline with a small outbuilding is refused, until that part is left out or joined.

**Left.** A room on a thread to a hectare within about 1.8 km passes. No rule on shape can tell which ground is empty: a square hectare with one room in use is as telling, so no fix is possible. `CatalogTest.soIsARoomWithAPathToAFieldNearby` is expected to fail.

**Tests.** `CatalogTest.aRoomWithADistantFieldAndAThreadAreRefused`, which failed before, and `aPlaceThatAnEarlierReleaseTookDoesNotStopOtherChanges`.

## Regions at the edge

**How it showed.** 200 phones stood in the north-west corner of Halvern's service area. A question about 620 m² got `min` 100. k and the holdback held.

**Cause.** Cells are the globe's. The service area cut them, and whatever was left was released as a region. The checker measured the uncut square, so it could not see this.

**Fix.** Version 3 of the grid joins each cut cell to the nearest whole one, as version 1 did with what its last cell left over. So the served part of every cell, and with it of every region,
tile, patch and district, is at least `min-cell` each way. The cloak and the indexes are unchanged, since they ask the grid. Stored epochs state their version, and keep their grid. The checker measures the served part.

| Option | Why not |
|---|---|
| A position in a cut cell is `outside` | It refuses people who are inside `bbox`, and readers need a new version as well, or they give a confident 0 for the rim. |
| A cut region releases nothing, and passes its users up | Estimators take a wide object for its children's small leftovers. A cut tile has no parent, so its crowd would break `max`. |
| Round `bbox` outwards to whole cells | Cells differ in width from band to band, so no one box does it. |

**Tests.** `EdgeRegionsTest`, which found a region of 1,357 m² before. `GridTest.everyPositionsCellAndTileHaveTheMinimumOfServedGround` tries 2,000 service areas, down to one cell across. The indexes' comparisons with a plain scan run on all three grids.

**Cost.** A new version of the manifest, so storage servers and gateways are upgraded before proxies. The hour of that upgrade keeps version 2 to its end, since an hour has one grid.
Cells along the edge are up to twice as wide, and change shape when `bbox` is widened.

## The rest is a limit

The check of a place gets only its outline. The same square hectare may be a hall or a field with one room, so no rule on outlines can refuse the second and take the first.
A rule that refused paths would only move the room into the field. Nor does Throng store anything that shows the room: `PlaceCloakTest.aCrowdInOneRoomIsStoredJustAsOneThatFillsThePlace` gets the same block for both.
A reader learns of the room only from what it already knows of the ground.

Blanking a place whose phones all stand in a small part was weighed, and not built. That blank would itself tell storage that they do, and an observer's own phones could switch it.

That test replaces `soIsARoomWithAPathToAFieldNearby`, which asked for the refusal.
