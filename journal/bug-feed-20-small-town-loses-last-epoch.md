# feed-20: A small town lost each file's last epoch, with exit 0

**Found by** the tools tester, a model. 57 phones report every 30 s, in three sorted files of a minute. 51 of 342 rows were `future`, 15 of 18 epochs were stored, and `feed` exited with 0.

**Cause.** The fix of [feed-2](bug-feed-2-few-phones-move-time.md) looks for k phones in an epoch or after it. Nothing comes after a file's last epoch, and `Losses` took fewer than k refused phones for wrong clocks.

**Fix.** At the end of the input, `CrowdFollower.ending` follows epochs that bring phones for the last time, at a quarter of the recording's pace or more.
`feed` exits with 1 if only the next epoch is left, in order but too thin, or if phones of the recording's first epoch go on past the end.

| Option | Why not |
|---|---|
| Follow any phone that was on time before | In a sorted file, a phone that is always fast looks on time in every epoch that the crowd has reached. It would lead time on by its whole skew. |
| Count an ending's rows, or each phone once | A fast phone sends as many rows as any other. Counted once, fast phones that were a quarter of an epoch's still moved time. |
| Follow only an ending that comes last in the file | The first fix. The `clients3` tester, a model, lost the last epoch of a file that was ordered by phone, with exit 0. |

**Tests.** In `ReplayEndingTest`, `aSmallTownLosesNoRowAtTheEndOfAFile` failed before the fix, as did `norDoesItWhenTheFileIsOrderedByPhone`. `sortingAFileDoesNotLetItsFastPhonesMoveTime` holds the other side, and
`aLastEpochThatIsTooThinToFollowIsALossButAFastClockIsNot` the exit code.

**Limits.** A phone that is fast by no more than the time between its reports looks like the ending. If such phones are a quarter of an epoch's, they move time by that much.
A phone that is one epoch fast in a sorted file gives exit 1. Fewer than k phones that joined later, and go on alone, look like fast clocks: their rows are refused with exit 0, and a note advises `--to`.
