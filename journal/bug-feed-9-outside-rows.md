# feed-9: Rows from outside were dropped, or judged by the wrong area

**Found by** the `leads`, `feeds` and `proxies` testers, models.

| How it showed | Cause | Fix |
|---|---|---|
| In a national export, 4,920 phones that had left were still counted. | Rows from outside waited in buffers of their own, and were refused unsent when those filled. | All rows of an epoch wait together and go out together. Rows from outside fill the window, but never vouch for an epoch. |
| After `set bbox`, a recording on the new ground was all `outside`. | `feed` judged each row by the current area. | `watch` gives the changes to come, and `Feed.serves` takes the row's epoch. |
| 5,000 reports refused as `outside` were counted once the area grew. | The phone table kept their positions, and looked them up again on the new grid. | The table keeps such a report's time, which still ends the carry, with a position that no grid holds. |

**Tests.** `ReplayTest.phonesThatLeaveAreSentAmongAnyNumberOfRowsFromOutside`, `WidenedAreaTest`.

**Cost.** One more field in `watch`, which older feeds skip.
