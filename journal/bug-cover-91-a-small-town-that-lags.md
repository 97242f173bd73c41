# cover-91: a small town that lags reads `true`

**Found** on real processes, with a carry of 30 s and the default holdback. One JSON client has 9,000 phones and a town, which all report every 15 s. The town's rows lag by 22 s, so about an eighth of its phones are out between two reports.

| Town | Phones out | Release 0.6.0 | Now |
|---|---|---|---|
| 700 | About 90 | `false` in 14 of 18 epochs | Always `true` |
| 1,500 | About 190 | `true` in 2 of the first 3, and `false` from then on | `true` in the first 5, and `false` from then on |

**Cause.** 0.6.0 failed the whole source once a lag let 1% of its phones run out. Now the feed vouches by its other phones' rows, so only `lapsed` can show the town, and the holdback hides so few in a tile.

**Options.** A tile shows from 160 phones and a source from 100, so neither sum of lapsed phones shows 90. A lower limit would turn on one phone too often.
Counting by tile all the phones that have lapsed lately would give three times as many, and say where. It needs a flag in the scan's fastest loop, and was not tried.

**Fix.** The tables count by how many epochs a report was late, if only that kept its phone out. 0.6.0 did so for all newcomers. If that sum is over 1% of a source's phones,
and no patch shows them, the source's whole area is `false`, as `delayed`. 0.6.0's limit was 2%.

**Cost.** The sound city beside the town is `false` too, as in 0.6.0. Also as there, such a town does not show in a much larger source.

**Test.** `LaggingTownTest.norIsASmallOne` failed before. The fix was not run on real processes with such a town.
