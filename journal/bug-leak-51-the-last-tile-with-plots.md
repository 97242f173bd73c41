# leak-51: one phone can decide whether a tile's spread is measured

**Found by** a model, which read all that completeness depends on after [leak-42](bug-leak-42-one-phone-shows-in-completeness.md). It was shown on the real `Judgement`, and not on real processes. **Fixed.**

**How it showed.** Over 2,048 tiles had missing phones, and one with an uneven loss was at the cut. One more missing phone there changed its stored `spread`, under 10 secrets of 10.
The same held for counted phones, in a cloaker's share of a country.

**Cause.** `PlotCounts` kept the plots of only the 2,048 fullest tiles, by their exact counts. Each scan, each cloaker and the leader made such a cut.

**Fix.** A cloaker ranks its tiles by the weight that they released, which storage is told anyway. A scan has no such number, so it now keeps the plots of every tile that has missing phones.

| Other option | Why not |
|---|---|
| Rank by noisy counts in a scan | It has only its shards' phones, so each scan would choose other tiles. |
| Let the last decision name the tiles that get plots | It adds to `Terms`, and a loss's first epoch would have no spread. |

**Tests.** `LastPlotsTest.onePhoneSeldomChangesItsSpread` was marked, and now gives its plots to `ScanCounts.sum`, where the cut was. `whichTilesHavePlotsDependsOnlyOnWhatIsReleased` has the cloaker's rank.

**Cost.** While phones are missing in over 2,048 tiles, a scan's reply has up to 20 counts for each, of about two bytes. By arithmetic that is 5 MB for 120,000 tiles; it was not timed. With none missing it has none.
A tile that released nothing has no plots of counted phones.
