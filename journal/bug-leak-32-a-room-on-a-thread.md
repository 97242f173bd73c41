# leak-32: a place shaped as a thread singled out one room

Fixed for threads. A room beside wider empty ground is [a limit](bug-leak-6-less-than-the-minimum-area.md#the-rest-is-a-limit).

**Found by** a model that reviewed the limits.

**Cause.** A place needed the minimum area, and a mean width of 5 m, so that platforms pass. A room with a thread of 2 km over empty ground has both. So has a room that a thread 1 m wide ties to a field 800 m away.

**Fix.** `ThinGround` shrinks a new outline by 4 m and grows it again, which takes away all ground under 8 m wide. Each piece that is left needs half the minimum area. Pieces within 100 m of each other count as one, so an annex passes.

| Weighed | Why not |
|---|---|
| A greater mean width | The distant field raises the mean. |
| The whole minimum area in each piece | A wedge of just that area loses its tip, and would be refused. |
| A least area within some distance of each point | A platform's end has hardly more than the room has. |

**Tests.** `CatalogTest.aRoomOnAThreadIsRefused` and `aRoomThatAThreadTiesToADistantFieldIsRefused`. `narrowGroundOfRealPlacesIsNoThread` holds five shapes that must pass.

**Cost.** A new street of 5 to 8 m in width needs `--grow`. Stored places stay. A jagged outline of 10,000 points takes 1 s to check, and a star of 5,000 spikes 14 s. A strip of 10 m by 1 km still passes, wherever it is laid: that is a platform's outline.
