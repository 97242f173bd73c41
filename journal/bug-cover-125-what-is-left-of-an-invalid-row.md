# cover-125, cover-126, cover-127: an invalid row loses what could be read of it

**Found by** two testers, both models, on real processes. **Fixed.** Each read `true` with `coverage` 1.

| Bug | How it showed | What was thrown away |
|---|---|---|
| cover-125 | 400 of a town's 8,400 phones have the id `NULL`, which is 0.9% of the source. | The position, by `feed`, Kafka and JSON. The library kept it. |
| cover-126 | Under a carry of ten minutes, 1,000 phones arrive on a cell that the plan lacks. Three epochs are `false`, and the next 27 `true`. | The phone, by every way in. And rows with no phone were judged one epoch at a time. |
| cover-127 | In a recording that is sorted by phone, a tenth have no position. 14 of 18 epochs are `true`. | The time. Each row went to the epoch of the last good row, which was always the last. |

**Cause.** A parser stopped at a row's first flaw, and gave only the reason.

**Fix.** It then reads each value by itself, and gives `Remains`: the phone, time and position, each if it can be read. One method, `Feed.noteInvalid(Remains)`, serves every way in.

| The row has | It is |
|---|---|
| A phone | A mark, as a late row is. The phone is missing for a carry, unless a report of it stands. With no position, it is missing where it last was. |
| A phone that has opted out | No loss |
| Only a position | A nameless row there, as before in the library |
| Neither | Counted against its source. Once such rows stop a sender vouching, the source is `refused` for a carry, where it was for their own epochs. |

A replay declares each row in its own epoch. One with no time goes by its neighbour, as before. But in a file that is sorted by phone, another phone's row is no neighbour, so such rows are dealt out over the recording.
A row with a time outside `--from` and `--to` is no loss. A row whose columns can't be told apart keeps nothing.

A first form let phones that never had a position be 2% of their source, as those with no fix may. That was looser than the 1% of rows which it replaced, so it is 1%.

**A regression, found by the next tester.** A row with no id and a swapped or half-unset position was placed outside, and so was no loss: a tenth of such rows read `true`. It now counts against its source.
And invalid rows that shared an id were one missing phone, however many: a placeholder, or a time in the id's column. An id's second invalid row in an epoch now counts as a row with no id.
So a phone that sends several invalid rows an epoch gives no `coverage`, as in 0.7.0. [A smaller case is open](bug-cover-142-three-kinds-of-invalid-row.md).

**Tests.** `InvalidFirstRowsTest`, `UnsentRowsTest.inAFileThatIsSortedByPhoneEachEpochHasItsBadRows`, and `SourcesIT.aRowWithNoIdIsMissedWhereItIs` with the test after it.

Two tests had used a row with no position as one that nobody can trace. `UnseenLossesTest`'s story and `RunsTest`'s mirror now spoil its phone too, and the mirror has both cases.

**Cost.** A bad row is parsed twice. A replay keeps its waiting bad rows in up to a sixteenth of the heap, and beyond that only counts them.
After rows with neither phone nor position, `complete` returns up to a carry later than it did.

**A review** by that tester found `RunsTest`'s mirror looser than it was: it no longer demands `refused` for rows that name their phone and have no position. Such phones are now missed one by one, which `InvalidFirstRowsTest` checks.
