# leak-13: widening the service area leaves a missing crowd in the wrong tile

**Open. No fix was built, for lack of time.** It came with [leak-6's fix](bug-leak-6-less-than-the-minimum-area.md), which stays: that bug needed no fault.

**Found by** the `edge4` tester, a model.

**How it shows.** 600 phones stand in a strip at the service area's edge, under a cell wide, that is joined to the tile beside it. Their feed dies, and after an hour that tile is dark.
`set bbox` then widens the area. The town reads 0 people at `coverage` 1. When the feed is back, the tile beside it stays at `coverage` 0 with nobody missing.

**Cause.** Widening splits such a tile in two. `LastMemory.moved` gives its crowd to the part that has its middle, and the ledger remembers a crowd only by its tile.
From reading, the same method keeps only one of two crowds whose tiles the upgrade to version 3 joins.

| Fix, weighed on paper | What stands in its way |
|---|---|
| Make both parts dark | The empty part never reports, so it stays dark. That would also spoil the usual case, with the crowd in the larger part. |
| Let a dark crowd span several tiles, until any of them reports | It looks right, and needs a new field in the ledger's entries. |

**Test.** `LastMemoryTest.soDoesOneInAStripThatWasJoinedToTheTileBesideIt`, expected to fail.
