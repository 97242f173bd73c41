# test-29: three tests demanded too little

[A review](review-of-stalls-ranges-and-forecasts.md) found them less strict than they were. All three pass with these demands.

| Test | It now demands |
|---|---|
| `RandomStallsTest` | The audit for faults within the budget, unless proxies of two sites pause. Then each short epoch must say so. |
| `SlowStorageTest` | Every verdict within 15 s, where the slowest takes 14.9. At most three publishers after a kill. |
| `QuietSquaresTest` | Median widths of quiet squares' ranges within 3% of today's, for six sizes and densities |

The first fix demanded the strict audit of every seed, as all ten passed it. Another change then shifted the random draws, and seed 4 paused just the two holders of a table.
The others decided an epoch with 381 of 400 phones, and called it incomplete. That is beyond the budget, where the promises allow it.
