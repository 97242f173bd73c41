# test-16: the checker used the ladder of a part with one epoch

**Found by** `chaos --seed 1 --duration 10s --faults pause --within-budget` on three cores, in one run of six. The check was wrong, and the cluster right.

**How it showed.** A slow start made the run's first epoch the last of an hour. For that slot's visitors of a named place the gateway gave a `max` of 902, and the scan 887.

**Cause.** A part with one epoch of data gets that epoch's own numbers. [counts.md](../docs/reference/counts.md) did not say so, and the scan followed its formula, in which that epoch's ladder can give another bound. Both bounds are true.

**Fix.** The page says so, and the scan demands exactly those numbers. Changing the gateway would have changed closed answers.

**Test.** `VisitorScanTest`. **Cost.** None.
