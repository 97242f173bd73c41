# est-53: Excluded ground is not always named as the cause

**Found by** [trying the privacy controls](privacy-controls-tried.md), and by reading.

- A place that was 99.5% excluded held 560 phones. The map's heading for it was "Withheld", because of too few phones.
- `dump --place` prints 0 for such a place, with no mark.

Both are fixed. The map says "Excluded" wherever there is no estimate and any ground is, and `dump --places` has the column `excluded` (`SetIT`).

**Late rows from the ground counted against their source and tile.** Feeds refuse late rows themselves, and did not know the ground. So the town around it read `complete: false` with nobody missing,
and the tile's `missing` told storage where the crowd was.

| Option | |
|---|---|
| Send refused rows to the proxies | A backlog would load them with rows that can't count. Not built. |
| Give feeds the outlines | The library would need JTS. Not built. |
| **Give feeds the runs of excluded cells** | A binary search for each refused row. A feed asks when the version in a proxy's view changes. |

We first meant to leave such rows out altogether. But the service area's own count has the phones on excluded ground, so it would have been short and `complete`.
They are now declared apart, break no rule, and lower only that area's `coverage` (`LateOnExcludedGroundTest`). A late row whose fix is too poor to name a cell counts against its source, as before.
