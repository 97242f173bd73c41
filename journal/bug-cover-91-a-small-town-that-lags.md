# cover-91: a small town that lags reads `true`

**Found** on real processes, with a carry of 30 s and the default holdback. One JSON client has 9,000 phones and a town, which all report every 15 s. The town's rows lag by 22 s, so about an eighth of its phones are out between two reports.

| Town | Phones out | Release 0.6.0 | Now |
|---|---|---|---|
| 700 | About 90 | `false` in 14 of 18 epochs | Always `true` |
| 1,500 | About 190 | `true` in 2 of the first 3, and `false` from then on | `true` in the first 5, and `false` from then on |

**Cause.** 0.6.0 failed the whole source once a lag let 1% of its phones run out. Now the feed vouches by its other phones' rows, so only `lapsed` can show the town, and the holdback hides so few in a tile.

The source's own sum of lapsed phones has less noise than a tile's, and might show it. That was not tried.

**Test.** `LaggingTownTest.norIsASmallOne` is expected to fail.
