# test-29: three tests demanded too little

[A review](review-of-stalls-ranges-and-forecasts.md) found them less strict than they were. All three pass with these demands.

| Test | It now demands |
|---|---|
| `RandomStallsTest` | The audit for faults within the budget |
| `SlowStorageTest` | Every verdict within 15 s, where the slowest takes 14.9. At most three publishers after a kill. |
| `QuietSquaresTest` | Median widths of quiet squares' ranges within 3% of today's, for six sizes and densities |
