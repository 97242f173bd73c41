# feed-26: whether a thin last epoch is a loss depends on the rows' order

**Found by** the `edge4` tester, a model.

**How it showed.** 26 phones with right clocks report at irregular times. The last 5 rows are too few to lead time on, and are refused as `future`. Sorted by time, `feed` exited with 1; sorted by phone, with 0.

**Cause.** The exit code guessed whether a few refused phones had wrong clocks: by whether their rows came last in the file, or they were in its first epoch. The same guess let these pass with 0:

- a thin ending of phones that had joined later ([feed-20](bug-feed-20-small-town-loses-last-epoch.md));
- a few good rows that were too far out of place, as `late` or `future`;
- a file of a few phones just after another file's crowd, which were called `sparse` though they would have counted beside it.

**Fix.** No guess. A fast clock and a phone that goes on longer write the same file, so `Losses` asks only whether the row could have counted, were its time true.
That is so from the start of the retention until the last epoch's reports are no longer carried (`Replay.crowdedTimes`). Further out, fewer than k phones would be `sparse` anyway.

| Option | Why not |
|---|---|
| Fail on every mistimed row | A row from 1970 could never have counted. |
| Excuse a row that stands among older ones | In a file that is ordered by phone, or joined from two, good rows do. |

**Tests.** In `ReplayEndingTest`, these failed before the fix: `aLastEpochThatIsTooThinToFollowIsALossInAnyOrder`, `aThinEndingOfPhonesThatJoinedLaterIsALoss`, `oneRowThatIsTooFarOutOfPlaceIsALoss`,
`aFewPhonesBesideTheLastFilesCrowdAreALossAndNotSparse` and `aRunFailsExactlyIfItRefusedARowThatACrowdWasNear` (600 seeds). `aStrayThatNoCrowdIsNearIsNoLoss` holds the other side.

**Cost.** A replay with one phone that is some minutes fast or slow exits with 1, unless `--from` and `--to` leave its rows out. Under the wall clock nothing changes: there a real clock says that the row is mistimed.
