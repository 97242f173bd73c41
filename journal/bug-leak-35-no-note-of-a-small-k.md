# leak-35: `/v1/info` did not note a small k or cell

**Found by** the `privacy` tester, a model, with `--k 2 --min-cell 25`.

**Cause.** `Rules.cautions` compared only the holdback and the carry with their defaults.

**Fix.** It compares k and the cell too, for `/v1/info`, `status` and `set` alike. It costs nothing.

**Test.** `CautionsTest`.
