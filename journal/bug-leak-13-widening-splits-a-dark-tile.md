# leak-13: widening the service area left a missing crowd in the wrong tile

It came with [leak-6's fix](bug-leak-6-less-than-the-minimum-area.md).

**Found by** the `edge4` tester, a model.

**How it showed.** 600 phones stood in a strip at the service area's edge, under a cell wide, that was joined to the tile beside it. Their feed died, and after an hour that tile was dark.
`set bbox` then widened the area. The town read 0 people at `coverage` 1. When the feed was back, the tile beside it stayed at `coverage` 0 with nobody missing.

**Cause.** Widening splits such a tile in two. The ledger remembered a crowd by its tile's number, and gave it to the part that had the tile's middle.

**Fix.** The ledger remembers a crowd's `Ground`, a box on the globe, so nothing has to be moved when the tiles change. The crowd is missing in all tiles that overlap it, until they report together.
A ground can also be a square of 4 × 4 tiles, which keeps [a thin town](bug-cover-3-coverage-guessed-after-restarts.md) missing.

**Option that lost.** Making each part dark: the empty one never reports, so it stays dark.

**Test.** `DarkGroundTest.aCrowdStaysWhereItWasWhenTheAreaIsWidened`. It replaces two tests of the method that moved the tiles, which is gone.

**Cost.** About three more bytes for each crowd in a ledger entry. While the feed is dead, the empty part reads `coverage` 0 too.
