# test-12: the checker expected `distinct` of a window that reaches the future

**Found by** `chaos --seed 6104 --duration 70s`, with faults beyond the budget. The check was wrong, and the cluster right.

**How it showed.** The newest epoch was a gap, so a named place's window from -10s to +6s had no predicted numbers. The gateway called its method `visits`, as [the API](../docs/reference/api.md#named-places) says for any window that reaches the future.

**Cause.** `Expectation` told such a window only by its predicted epochs that have data.

**Fix.** It goes by the window's end. It still allows one method for each answer.

**Test.** Only `chaos` shows it, when a place's open window meets a gap in the newest epoch. **Cost.** None.
