# cover-29: `coverage` is off where a loss differs inside one tile

**Found by** a tester, a model, who ran a deleted scenario of the old coverage through `PatchCover`. [The check](checking-sources.md) has the figures of all four shapes. Open, with no marked test.

A crowd of 24,000 phones, 500 m in deviation, loses a share that rises from west to east. Of 2,313 answers that got a number, 404 were off by over 0.05, and the worst by 0.175. P3 allows one in 20. None read `complete: true`.
That is one placement, with exact sums and the proxies' noise, and no real cluster.

**Cause.** Storage has one loss for each tile. An area that cuts a tile gets that tile's mean. The rule that gives `null` looks at how the patches that it cuts differ, and misses a slope within one.

**Not tried.** Taking the neighbours' losses as the bounds of a cut tile's own, which would give more `null`.
