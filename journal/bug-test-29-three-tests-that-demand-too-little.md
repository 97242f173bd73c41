# test-29: three tests demand too little

**Open.** [A review](review-of-stalls-ranges-and-forecasts.md) found them less strict than they were.

| Test | What to restore |
|---|---|
| `RandomStallsTest` | The audit for faults within the budget, `StorageAudit.check`. All ten seeds pass it. |
| `SlowStorageTest` | A bound on verdicts, and on the publishers after a kill |
| `QuietSquaresTest` | A bound on the width of quiet squares' ranges |
