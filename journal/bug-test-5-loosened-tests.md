# test-5: tests that had been loosened

Found by a model that read the history for the list of known bugs. Each test had been changed to fit the code.
Two other models, which wrote none of the changes, went through them.

| Row | What was loosened | State |
|---|---|---|
| W2 | The checker's excuses in coverage | Restored: the excuse for shed phones that had switched off is gone, with its exception in the promise. Coverage is now `null` for a carry after an easing. The floor of 8,000 phones is the promise's own. `CarryModel.isUnknown` excuses only an `inaccurate` or `outside` report that was in flight during a fault and may have been late, which its verdict can't show. |
| W3 | `TrialsTest` allowed 1/15 | Restored: present and visits equal a phone-by-phone count. `PlaceAnswersTest` holds different visitors within their bounds. |
| W4 | `ForecastTest`'s ranges followed a refit | Restored: all three old limits. Its histories are now ramps and not two points, since a step is no longer a trend. |
| W5 | `PassingErrorsTest` waited 5 s before its restart | Restored. It failed, and the server was fixed; see below. |
| W6 | `SavedDataIT` asked about no place after the upgrade | Restored, for all four fixtures: the place's bounds hold the 600 new phones, within the holdback. Estimates of open windows stay out of the comparison, since no release promises to keep them. Their counts and bounds are compared. |
| W7 | `SlowLeaderTest` skipped 4 s, and its moment was 1 s | Restored, both. |
| W8 | `AnswerAudit` holds weights to two bounds | As strict as its promise. The bounds meet for punctual phones that are all counted, and `SimulatedPhonesIT` holds rough ones to 0.99 to 1.005. `bench` can't see under 1% of carried phones dropped; `chaos` follows each phone. |
| W9 | 200 seeds of a lost site | Restored to 500, which pass. |
| | The map's check of visits against the peak | As strict as the promise: the gateway orders them, and `OrderTest` checks that. |
| | Gateway tests on version 1 | Restored: they publish under today's rules, unless they are about version 1. `OrderTest` runs on both. |
| | Integration tests without the holdback | `BackupIT`, `LostDataIT`, `PartnerIT` and `RealInputsIT` now have it; see below. `SetIT`, `CommandsIT` and `OperationsIT` are about something else, and hold counts to the very phone. |

## W5

A server whose folder was deleted refilled it, and reported no problem while the log of a finished span was still on its disk. The loosened test blamed the next round of upkeep,
2 s away. In fact the deletion was only waiting in the disk's queue, for under 25 ms, and the restart dropped it. Nothing was lost.
A span's turn now ends once its log is deleted.

## `PartnerIT` and `RealInputsIT`

Their crowds have 400 phones. Verdicts, totals and a lone tile's count are still held to the very phone. A vector's weight can't be: it is held to the most that is kept back, and all weights to their exact sum.
Each cluster has its own secret, so the page and the examples must show exactly the gateway's numbers (`Reference`), whose bounds must hold the 400. The withheld circle is now really withheld, where the test had altered the answer.

## Two more, loosened by other fixes

- `BackupIT` had come to restore three lost disks only from a damaged backup, with `--partial`. It now runs a plain `restore` too.
- `PlaceForecastTest` lost its check that a blank place has no forecast, when the gateway took over that decision. It is back, as `PlaceForecastAnswerTest.aBlankPlaceHasNoForecast`.
