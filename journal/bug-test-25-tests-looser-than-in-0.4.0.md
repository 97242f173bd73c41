# test-25: groups of tests are looser than in 0.4.0

**Found by** a model that read the journal, the manual and the history of release 0.5.0. It listed sixteen groups. **Open.**

**Cause.** Most were loosened to fit a change of the product. [One review](review-of-tests-and-quick-forecasts.md), [a second](review-of-the-checkers-rules.md) and [a third](review-of-pace-and-forecast-tests.md) give old and new limits.

Another model, which wrote none of the code, compared each group with 0.4.0 (eaba275c) during the work on 0.6.0. It ran W9 and W10 at their old limits, once, and read the rest.
Three groups are settled, and thirteen are still looser in some part.

## Settled

| | Test | Why |
|---|---|---|
| W6 | `FaultSimulationTest` | The three rules that may fail are those of new and random phones. `neitherFaultMakesAnEpochIncomplete` demands complete epochs through the same faults, in 1,500 seeds. |
| W13 | `ReplayEndingTest`, `RandomRecordingsTest` | Renamed phones give the same bytes as fast clocks, and with `--to` no row may be lost. The random test, with its overshoot, was not in 0.4.0. Its case has twelve seeds. |
| W15 | The gateway's `RestoreTest` | The old disk is each of four servers, with both kinds of manifest. |

## Only a test is missing

| | Test | What to restore |
|---|---|---|
| W3 | The checker's poor fixes | They claim 30 km, since the default limit is 25 km. Add a load that claims 10 km under 0.4.0's limit. That they bear out `missing` follows the rule `unplaced`, and is accepted. |
| W7 | `PromisesIT`'s dead feed | `doesNotContainKey("coverages_unknown")`, for epochs after the sources have settled. That run does not even require `coverages_demanded`; two others do. |
| W16 | Deleted cases | From `CoverageTest`: `aSplitThatMayHideNewPhonesOfAFeedWithNoSentCountsLeavesItUnknown` and `oneReportOfAFeedWithNoSentCountsPutsNothingInDoubt`. `LostReportsTest` splits only under a client that has settled. From `LastMemoryTest`: a feed that dies across an upgrade. |

A restored test that fails is a bug of its own.

## The product must change first

| | Test | What to restore |
|---|---|---|
| W1 | The checker's uneven loss | In `CompletenessCheck`, 0.02 for `ERROR_IF_UNEVEN`, and no allowance of one in 20 and one more. At the least, bound how far off those may be. |
| W2 | Its `null` coverage | Fail every `null` that has no stated cause. `needsNumber` covers only an even loss. |
| W4 | Its holes under a long carry | In `SourceModel`, no case for a `brief` hole: each must show for a carry, from 1% of the phones. |
| W5 | Its bounds and visits | Bounds on the reported positions of fixes of 100 to 200 m. In `PlaceCheck`, no `resumed` visit. |
| W8 | `OverloadIT`, `OverloadTest` | A `coverage` for a source that is shed before it was ever complete: within 8%, and within 0.02. Both now check the admitted share instead. `OverloadTest`'s load is that of 0.4.0. |
| W9 | `LossShapesTest` | 0.02 for 0.05. Then 15 of 18 cases pass, and can be tightened now. Two towns of blocks fail by one area each (0.022 and 0.021), and so does one rising loss (0.026), where 0.4.0 allowed under 1%. Over 50 areas had to get a number, where 20 do now; that was not run. |
| W10 | `FullTablesTest`, `FullVisitorsTest` | 8 MB, at which 15,819 of 169,000 reports are shed. And 200,000 bytes, at which 8,804 of 42,000 are. |
| W11 | `PaceTest`, `LoadShedderTest`, `LargeEpochsPaceTest` | A backlog halves the pace, early scans of 4.9 s hold it, and a leap's first eight epochs have a bound. These limits date from the work on 0.5.0. |
| W12 | `ForecastAnswerTest` | `silentStorageCostsOnlyTheForecast`: 200 with the exact numbers and no estimate, where it is now 503. That would give one question two answers again. |
| W14 | `VisitsTest` | A resident that is silent for 100 s, and a stay that lasts through 120 s. The rest is settled: `--check` now scrubs anyway, and `EstimateIT` only waits for its source to settle. |

[More were loosened for 0.6.0](review-of-tests-changed-for-0.6.0.md).
