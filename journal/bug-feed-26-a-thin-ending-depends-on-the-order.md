# feed-26: whether a thin last epoch is a loss depends on the rows' order

**Open. No fix has been tried yet.** Found by the `edge4` tester, a model.

**How it shows.** 26 phones with right clocks report at irregular times. The last 5 rows are too few to lead time on, and are refused as `future`. Sorted by time, `feed` exits with 1; sorted by phone, with 0.
The rows have their verdicts either way, and can be fed again with `--to`.

**Cause.** `Replay.finish` tells a cut-off ending from a few fast clocks by whether its rows come last in the file. In a file that is ordered by phone they never do.

**Test.** `ReplayEndingTest.aLastEpochThatIsTooThinToFollowIsALossInAnyOrder` is expected to fail.
