# feed-20: A small town lost each file's last epoch, with exit 0

**Found by** the tools tester, a model. 57 phones report every 30 s, in three sorted files of a minute. 51 of 342 rows were `future`, 15 of 18 epochs were stored, and `feed` exited with 0.

**Cause.** The fix of [feed-2](bug-feed-2-few-phones-move-time.md) looks for k phones in an epoch or after it. Nothing comes after a file's last epoch, and `Losses` took fewer than k refused phones for wrong clocks.

**Fix.** At the end of the input, `CrowdFollower.ending` follows epochs that bring phones for the last time, at a quarter of the recording's pace or more.
An ending that is too thin for that gives exit 1, by the rule of [feed-26](bug-feed-26-a-thin-ending-depends-on-the-order.md).

| Option | Why not |
|---|---|
| Follow any phone that was on time before | In a sorted file, a phone that is always fast looks on time in every epoch that the crowd has reached. It would lead time on by its whole skew. |
| Count an ending's rows, or each phone once | A fast phone sends as many rows as any other. Counted once, fast phones that were a quarter of an epoch's still moved time. |
| Follow only an ending that comes last in the file | The first fix. The `clients3` tester, a model, lost the last epoch of a file that was ordered by phone, with exit 0. |

**Tests.** In `ReplayEndingTest`, `aSmallTownLosesNoRowAtTheEndOfAFile` failed before the fix, as did `norDoesItWhenTheFileIsOrderedByPhone`. `sortingAFileDoesNotLetItsFastPhonesMoveTime` holds the other side, and
`aThinEndingOfPhonesThatJoinedLaterIsALoss` the exit code.

**Limits.** A phone that is fast by no more than the time between its reports looks like the ending. If such phones are a quarter of an epoch's, they move time by that much.
Fewer than k phones that go on alone look like fast clocks: their rows are refused with exit 1, and a note advises `--to`.
