# test-30: checks were loosened for release 0.7.0

**Found by** a model that read the journal and the history of that release. **Undone, but for the excuses in the last table.**

| What had been loosened | Now |
|---|---|
| `chaos` did not demand `false` for `not-standing` or `carry-too-short` | It does. `CompletenessCheckTest` had demanded `true` after a carry that was too short, against the manual. |
| The record excused a missing `coverage` after lost tables or a surge, and a `null` after a surge | All are findings. Their label names [cover-133](bug-cover-133-no-coverage-after-lost-tables.md), and the run exits with 1. |
| `LossShapesTest` demanded that *no* area had a number after lost tables | It has 0.6.0's demand, marked for cover-133. A second test holds the same run to no whole or wrong answer. |
| `RandomFeedsTest` excused every seed after lost tables, the sound town included | Only the four of 200 that then fail are excused, and only from having a number. |
| The upgrade's check ran `source retire`, and so passed over [cover-123](bug-cover-123-an-exclusion-during-the-upgrade.md) | That step is gone. With cover-123's fix, `live.py --ids uuid --seed 5` passed once, from 0.6.0. |
| The record bounded the crowd's tiles by 250 phones either way | Now from what is stored to 179 more a tile, which is the most that can be held back. |
| If the crowd's feed was ever killed, its reports could lack verdicts throughout | Only from three epochs before the kill until the cluster is well |

No load of `chaos` gives a judged source so many new or absent phones ([test-26](bug-test-26-missing-rules-and-loads.md)), so only `CompletenessCheckTest` gives the two rules work.
They differ from 0.6.0's in three ways. A phone is new only if it was never in the record. The means go by the clock's minutes. A phone that comes back during a fault beyond the budget is left out.

## Not undone, since the old demand is wrong today

| Demand | Why |
|---|---|
| `false` for a carry after a `hole`, or while rows are `delayed`, though nobody is out | [The manual](../docs/reference/coverage.md) no longer says so, and its rules 2 and 3 make such a count `true`. What that rule misses is [cover-131](bug-cover-131-a-seen-lack-is-forgotten.md). |
| `false` for `refused` rows | That is now of rows with no position. Every row of `chaos` has one, and an `invalid` verdict fails the run by itself. |
| An alert for a tile with no estimate whose `max` is over the limit | The manual calls that `withheld`, and not `above`. |
| `true` after a deploy that lacks phones, if a proxy is killed meanwhile | P3 allows `null` after that deploy, with or without the kill. |

## The excuses that remain

| Where | Excuse | It stands for |
|---|---|---|
| `chaos` | An area with even tiles, and phones in a spared district, is held to 0.05. The run counts those over 0.02, as `coverages_off_at_an_edge`. | [cover-134](bug-cover-134-an-area-at-the-edge-of-a-loss.md). The secrets are random, so 0.02 would fail `PromisesIT` now and then. |
| `RandomFeedsTest` | Seeds 11, 46, 127 and 177 need no number just after lost tables or old copies | cover-133 |
| `RandomFeedsTest` | The troubled source declares its area, which it did not in 0.6.0 | [cover-132](bug-cover-132-a-doubt-has-no-size.md). Without it, two of the first 12 seeds fail; `theWestIsCompleteEvenIfTheEastDeclaresNoArea` is marked. |
