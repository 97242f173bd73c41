# cover-94: what awaited towns miss

**Found by** a model that read [the rule](short-towns.md), and wrote none of it. It is open. It then [showed each kind on real processes](review-of-towns-repair-and-sheets.md#awaited-towns).

| Case | It reads | Cause | Marked test in `ShortTownsTest` |
|---|---|---|---|
| After lost tables, a successor lacks half a town, and as many phones switch on elsewhere | `true` | Without the tables, a town is short by no more than the whole service area is | `growthElsewhereHidesNoTownAfterLostTables` |
| A source has a surge, and a partition or JSON part then returns from a pause without a town of over half that size | `true` | That passes for the surge's end, after which only a killed run's towns are looked for. Any town was missed until the surge had to have gone: `aSurgeElsewhereHidesNoTown`. | |
| Under 1% of a feed's phones switch off in a stadium as its run is killed, and the crowd then leaves | `false` until the next match, or `source retire` | The town is awaited at the number that it had | `aStadiumThatEmptiesIsNotAwaitedForGood` |
| A run is killed while an airport empties | `false` likewise, where 0.6.0 read `true`, as it did for the stadium | The phones that switched off since their last reports are over 2% of that town | |
| Under a long carry, a successor lacks 7% of a town whose phones report every four minutes | `true` | They run out more slowly than 2% a minute. That is reasoned; with 12%, a real run read `true` for two minutes. | |
| A train passes through a town that is awaited | `true` afterwards | It had its number for one epoch | |
| Twelve thin tiles lack 8%, in the square of a city | `true` | It is under the noise in each tile, and under 2% of the square | |

Nothing else has been tried. A surge could excuse only the patches that it grew in, and a square could be judged without its tiles that show.

## A small sample

While phones are shed, `coverage` is the admitted share. But which phones are admitted is chance: of 500, a share of 0.323 took 173, which is 0.346. Under about 9,000 phones in all, it can so be off by more than 0.02.
`ReportingTogetherTest.soDoesSheddingThem` showed that once, under a share that was itself a mistake. The census has the number from before the shedding, so such a number could be withheld.
Commit 1cf64c211 does that, and is only partly tested. Its history is kept, and none of its code.
