# test-5: tests that had been loosened

Found by a model that read the history for the list of known bugs. Each test had been changed to fit the code.
Another model, which wrote none of the changes, went through them. **Still open** for W2, W5, W8 and part of W9.

| Row | What was loosened | State |
|---|---|---|
| W2 | The checker's excuses in coverage | **Partly loose.** The floor of 8,000 phones is the promise's own. `CarryModel.isUnknown` excuses only an `inaccurate` or `outside` report that was in flight during a fault and may have been late, which its verdict can't show. `Presence.GONE` matches an exception in docs/promises.md, but that exception came with it, and it still widens the band beyond 0.02. |
| W3 | `TrialsTest` allowed 1/15 | Restored: present and visits equal a phone-by-phone count. `PlaceAnswersTest` holds different visitors within their bounds. |
| W4 | `ForecastTest`'s ranges followed a refit | Restored: all three old limits. Its histories are now ramps and not two points, since a step is no longer a trend. |
| W5 | `PassingErrorsTest` waited 5 s before its restart | Restored, and **it fails**. See below. |
| W6 | `SavedDataIT` asked about no place after the upgrade | Restored, for all four fixtures: the place's bounds hold the 600 new phones, within the holdback. Estimates of open windows stay out of the comparison, since no release promises to keep them. Their counts and bounds are compared. |
| W7 | `SlowLeaderTest` skipped 4 s, and its moment was 1 s | Restored, both. |
| W8 | `AnswerAudit` holds weights to two bounds | **Still loose.** It knows only how many verdicts an epoch had, so it would not see carried phones dropped. `chaos` follows each phone, but `bench` is no evidence for carrying. |
| W9 | 200 seeds of a lost site | Restored to 500, which pass. |
| | The map's check of visits against the peak | As strict as the promise: the gateway orders them, and `OrderTest` checks that. |
| | Gateway tests on version 1; integration tests without the holdback | **Still loose.** `FakePublisher` starts on version 1. `PartnerIT`, `RealInputsIT`, `SetIT`, `CommandsIT`, `LostDataIT`, `BackupIT` and `OperationsIT` turn the holdback off. Not tried, for lack of time. |

## W5

A server whose folder was deleted refills it, and reports no problem while the log of a finished span is still on its disk.
By the old test's comment, the log goes in the round after its segments are written. The old test forbids such a log.

It is not fixed. `PassingErrorsTest.aRefilledServerThatIsWellHasNoLogOfAFinishedSpan` is the old test, expected to fail.
No loss was seen: `aRestartJustAfterARefillLosesNothing` restarts at that moment, reads everything, and finds the log gone and every copy in place 5 s later.

## Two more, loosened by other fixes

- `BackupIT` had come to restore three lost disks only from a damaged backup, with `--partial`. It now runs a plain `restore` too.
- `PlaceForecastTest` lost its check that a blank place has no forecast, when the gateway took over that decision. **Still loose.**
  One attempt in `OwnCountsTest` failed and was dropped: its blank place has a `min` of 60 from random cells, and the gateway withholds an estimate only under k. It needs a place whose cells are empty too.
