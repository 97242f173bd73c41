# est-53: Excluded ground is not always named as the cause

**Found by** [trying the privacy controls](privacy-controls-tried.md), and by reading. **Open.**

- A place that was 99.5% excluded held 560 phones. The map's heading for it was "Withheld", because of too few phones.
- `dump --place` prints 0 for such a place, with no mark.

Both are fixed. The map says "Excluded" wherever there is no estimate and any ground is, and `dump --places` has the column `excluded` (`SetIT`). This remains:

- Feeds don't know the ground, so late rows from it count against their source and tile.
