# feed-20: A small town lost each file's last epoch, with exit 0

**Found by** the tools tester, a model. 57 phones report every 30 s, in three sorted files of a minute. 51 of 342 rows were `future`, 15 of 18 epochs were stored, and `feed` exited with 0.

**Cause.** The fix of [feed-2](bug-feed-2-few-phones-move-time.md) looks for k phones in an epoch or after it. Nothing comes after a file's last epoch, and `Losses` took fewer than k refused phones for wrong clocks.

**Fix.** At the end of the input, `CrowdFollower.ending` follows epochs that are in the file's order and bring further phones at a quarter of the recording's pace or more.
If only the next epoch is left, in order but too thin, `feed` exits with 1.

| Option | Why not |
|---|---|
| Follow any phone that was on time before | In a sorted file, a phone that is always fast looks on time in every epoch that the crowd has reached. It would lead time on by its whole skew. |
| Count an ending's rows | A fast phone sends as many as any other. Counted as a further phone, it counts once. |

**Tests.** In `ReplayTest`, `aSmallTownLosesNoRowAtTheEndOfAFile` failed before the fix. `sortingAFileDoesNotLetItsFastPhonesMoveTime` holds the other side, and
`aLastEpochThatIsTooThinToFollowIsALossButAFastClockIsNot` the exit code.

**Limits.** In a sorted file, fast phones that are a quarter of an epoch's phones look like its ending, and can move time a few epochs even if they are fewer than k.
A phone that is one epoch fast in a sorted file gives exit 1. A small town's last rows are still refused with exit 0 if they are out of order, or thin out abruptly over several epochs. A note then advises `--to`.
