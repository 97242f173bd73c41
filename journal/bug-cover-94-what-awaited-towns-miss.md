# cover-94: what awaited towns miss

**Found by** a model that read [the rule](short-towns.md), and wrote none of it. It then [showed each kind on real processes](review-of-towns-repair-and-sheets.md#awaited-towns).
**Open** are the rows that say so, and the small sample. [When a town stops being awaited](ending-a-towns-wait.md) has the fixes of the others.

| Case | It read | Cause | Test in `ShortTownsTest` |
|---|---|---|---|
| After lost tables, a successor lacks half a town, and as many phones switch on elsewhere | `true` | Without the tables, a town was short by no more than the whole service area | `growthElsewhereHidesNoTownAfterLostTables` |
| A source has a surge, and a partition or JSON part then returns from a pause without a town of over half that size | `true` | That passed for the surge's end, after which only a killed run's towns were looked for | `aSurgeElsewhereHidesNoTown` |
| Under 1% of a feed's phones switch off in a stadium as its run is killed, and the crowd then leaves | `false` until the next match, where 0.6.0 read `true` | The town was awaited at the number that it had | `aStadiumThatEmptiesIsNotAwaitedForGood` |
| A run is killed while an airport empties | Likewise | The phones that switched off since their last reports are over 2% of that town | `norIsOneInWhichAFewSwitchOffAsItsRunIsKilled` |
| A train passes through a town that is awaited | `true` afterwards | It had its number for one epoch | `aTrainThatPassesThroughDoesNotEndTheWait` |
| Twelve thin tiles lack 8%, in the square of a city | `true` | It is under the noise in each tile, and under 2% of the square | `norDoesACityHideTheThinTilesBesideIt` |
| **Open:** under a long carry, a successor lacks 12% of a town whose phones report every four minutes | `true` for some minutes | They run out at 3% a minute, and the census falls by 2% of that. So the town lacks its 4% only as the last run out. | `norDoPhonesThatReportSeldomUnderALongCarry`, marked |
| All proxies restart, 13% of a town never return, and as many switch on in another | `true` | Under 15% passed for a move, so that a rush hour was not doubted. [That excuse is gone](bug-cover-131-a-seen-lack-is-forgotten.md). **Open:** a surge that ends in a pause excuses as much; that was read, and not run. | `growthElsewhereHidesNotEvenAnEighthAfterLostTables` |
| Over half of a town switch off as its run closes or is killed | `false` until it has its number, or `source retire` | A run that leaves half a tile behind is never forgotten, since another town's feed is no successor | `norOneOfWhichMostDoAsItsRunCloses` |
| 8% of a station switch off as its run closes or is killed, and the rest leave within 30 s | Likewise, where 0.6.0 read `true` | That half is judged a minute later, of the phones that the tile has then | `norIsAStationWhoseTrainLeavesAtOnce` |
| A fifth of a fair of six tiles switch off in a kill, and it then empties | Likewise | Only four tiles count as one town, so the run is kept | `norAFairThatFillsSixTiles` |
| A slow surge in a town's square ends in a pause, and the town never returns | `true` | Gains that are too thin to place are all taken off each tile | `norDoesItHideATown` |

Another model found the last five after the fixes: the surge by reading, and the others on real processes.

Two commits tried to fix the last three, and were taken back at once. "Let a town go that empties before its run is forgotten" notes each tile's departures in the census. Its own tests still read `false`, which was not traced.
"Share a thin surge out among its tiles" showed the town, but made the healthy surge `null`.

With 7% under the long carry, they run out more slowly than in a night, and it stays `true`. `UnseenLossesTest` has those twin runs.

Three more are open, and have no test. [The last review](review-of-the-last-changes-for-0.7.0.md#awaited-towns-on-real-processes) saw them on real processes after the code was frozen, and did not trace them.

| Case | It read | Likely cause |
|---|---|---|
| A fifth of an airport's phones switch off in a kill, and as many others switch on there | `false`, with a `coverage` of 0.88, though it had its old number | Both were counted for a carry, and the census kept that higher number |
| Under a carry of six minutes, a killed run's successor lacks 7% of the whole source, whose phones report every four | `true`, as in 0.6.0. The promise allows 4%. | Unknown |
| A surge ends in a pause, while other sources lack phones | `null` for a healthy source in another district, for at least 13 epochs, though each source had declared its area | The service area's lack is put down to the surge's source, and `lacksWhereThin` then awaits all of it |

## After 0.7.0

| Case | Fix | Cost |
|---|---|---|
| The half town, and the fair | Under a short carry, a replaced run is kept only for a loss that is not some towns'. Those are left to `ShortTowns`, however many tiles they have, and however much they lack. | A town of which a *closed* run's successor lacks 50 to 90% is `null` for a minute for each 2%, where it was `false`. |
| The station | As a replaced run's phones begin to run out, each town's other phones are noted. It is deserted, or has emptied, by that number. | As for any town that empties: if those phones were lost and stayed, it reads `true`. [cover-131](bug-cover-131-a-seen-lack-is-forgotten.md) has that. |
| The thin surge | Gains that are too thin to place excuse a tile only as far as its parent has fallen, and 15% more. | A tile that alone had such a surge is `null` once it ends in a pause. |
| The distant source | A town that was found by its thin ground is cut to its source's declared area. It has no test of its own. | |

The review's own fix was to forget *every* replaced run once it is due, under a short carry. It passed `ShortTownsTest`, and lost: a successor that lacked an even 3% read `true` after 100 s, where it is `null` for over five minutes.
`ExpectedFeedsTest` showed that. And a successor that refuses rows lost its `coverage`, in `RunsTest`.

Two other ways to know the station's number were reasoned, and not run. A census that keeps its losses for a minute takes a crowd that left *before* the kill for the town's own.
One that stands still during any handover never falls in a long rolling deploy.

The earlier fix of the thin surge shared it out exactly, so noise alone made a healthy tile short.

## A small sample

While phones are shed, `coverage` is the admitted share. But which phones are admitted is chance: of 500, a share of 0.323 took 173, which is 0.346. Under about 9,000 phones in all, it can so be off by more than 0.02.
`SmallSampleTest` is marked for it. The census has the number from before the shedding, so such a number could be withheld.
Commit 1cf64c211 does that, and is only partly tested. Its history is kept, and none of its code.
