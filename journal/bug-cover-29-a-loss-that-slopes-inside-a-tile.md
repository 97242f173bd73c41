# cover-29: `coverage` is off where a loss differs inside one tile

**Found by** a tester, a model, who ran a deleted scenario of the old coverage through `PatchCover`. [The check](checking-sources.md) has the figures of all four shapes.

A crowd of 24,000 phones, 500 m in deviation, loses a share that rises from west to east. Of 2,313 answers that got a number, 404 were off by over 0.05, and the worst by 0.175. P3 allows one in 20. None read `complete: true`.
That is one placement, with exact sums and the proxies' noise, and no real cluster.

**Cause.** Storage has one loss for each tile. An area that cuts a tile gets that tile's mean. The rule that gives `null` looks at how the patches that it cuts differ, and misses a slope within one.

The worst case was not in that list: two sources' crowds in one tile, of which one dies. Each read 0.5, for 0 and 1.

| Option | Verdict |
|---|---|
| Take the neighbours' losses as the bounds of a cut tile's own | It misses any crowd that lies in one tile. |
| No coverage for any area that cuts a short tile | An area inside an even loss is promised a number. |
| Compare the stored objects with where phones ran out | Movers are stored in larger regions, so an even loss would look uneven. |
| Store patches under the tile, as release 0.4.0 did | Sharper, but each is one more look at a phone. |
| **The proxies state how uneven each tile's loss is** | Built. One coarse number for a tile. |

**Fix.** Scans and cloaks count still phones by sixteenths of a tile. `Spread` tests the held-back counts of the missing against those of the present, and gives the deviation of the loss in steps of 0.05, or 0 if chance explains it.
A source's shares keep the same number for how it is mixed with the others, for outages that the tables no longer follow. The gateway's rule for `null` takes it in. Movers are left out, since a crowd that walks on would leave its missing behind.

**Cost.** More `null`: about three in four of the areas that cut the sloping crowd. A loss that differs within 400 m, only among movers, or through poor fixes is still taken to be even in its tile.
**That is open,** and no limit, since the input differs: `LossShapesTest.twoCrowdsThatAreCloseTogetherDoNotShareTheirLoss` was expected to fail. No further fix was tried.

**Tests.** `LossShapesTest`, through real proxies with the default holdback. Without the fix, five of its six slopes and both divided tiles fail.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. An area that cuts a tile may have any of its missing phones, and gets no `coverage` if that matters. The cost is that a small area in an even loss has none either.
