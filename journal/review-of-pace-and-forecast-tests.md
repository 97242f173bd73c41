# A review of the tests of the new pace, forecasts and crowds

The reviewer, a model, had written none of this code. It compared commits 6aa3ee5c and df9033fc, by reading alone. Nothing was run, and no test was changed.

## Those that ask less

- **`PaceTest`, in part.** Its thresholds for three slow tallies and for an overrun are the same. Three exact paces follow the new formula: one is a third lower, and two are 12% higher.
  Three cases went with their rules, and two came. But a backlog's slow epochs had to halve the pace, and now need only take a quarter off.
- **`LoadShedderTest`, in one case.** Early scans of 4.9 s had to hold the pace at 1,000, and now it takes 7.4 s. That is the new rule, which lets scans have three quarters of an epoch.
  The other cases are unchanged. The expected failure for [core-50](bug-core-50-a-backlog-is-shed-again.md) is a new case, and excuses no old one.
- **`ForecastAnswerTest`, on availability.** With all storage paused, a forecast had to give an estimate, and now must give 503. The changelog says so. The check after storage resumes is unchanged.
- **`LearnedForecastTest`, likewise.** An answer may wait out a pause of 3 s, and nothing requires a key's 301st new area to need no storage.
  It asks more of the numbers: all 400 areas of a batch are learned, and three are compared with their single questions on both gateways.
- **`RecentFixesTest` is deleted,** with the rule that pooled a tile's neighbours. `GatheringCrowdTest` still needs the range to hold a crowd over nine tiles.
  Its other half, that a chance change in one tile widens nothing, has no successor there: those checks of a range pass however wide it is.
- **`chaos`, slightly, through a798ea6c.** No check changed. But a proxy has a problem while it refuses over 0.5% as `overloaded`, and `chaos` waits for health.
  So those epochs no longer fail it, and the next fault no longer strikes in them. That fits the budget, and `status` is more truthful.
  The two minutes to recover still hold, and `LocalSurgeTest` needs health within 20 s of the first whole epoch.

The new `LargeEpochsPaceTest` adds a floor on what a leap counts. But it bounds lateness only from the leap's ninth epoch, on a model.
So it passes although a real leap's slowest verdict [went from 26 s to as much as 68 s](overload.md#one-measure-for-the-pace).

## Those that ask as much

- **`overload.py`** prints figures and asserts nothing. Heaps of 8 GB keep the core as the limit, which is what it measures. Its figures can't be compared with those at 4 GB.
- **`feeds.py`** (e08e5261) posts a backlog in bodies of 10,000 reports. Every report is still sent and recorded. The 413 that it avoids was the right answer.
- **`DailyWorkChecks`** lost only the board's case of `earlier_days: null`, which a gateway no longer sends. The case of a missing forecast stays.
- **`GatheringCrowdTest`** keeps both old cases and their numbers, and has four new tests. Its phones are spread over each tile, not in the middle cell,
  and its area is exactly nine tiles, not a circle. So no partly covered tile widens the range, but an outline that cuts tiles is no longer tried in those two cases.
