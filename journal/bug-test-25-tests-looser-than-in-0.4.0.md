# test-25: groups of tests are looser than in 0.4.0

**Found by** a model that read the journal, the manual and the history of release 0.5.0. It listed sixteen groups. **Partly fixed.**

**Cause.** Most were loosened to fit a change of the product. [One review](review-of-tests-and-quick-forecasts.md), [a second](review-of-the-checkers-rules.md) and [a third](review-of-pace-and-forecast-tests.md) give old and new limits.

Two more models, which wrote none of that code, compared each group with 0.4.0 (eaba275c). The second ran the old assertions, except where a row says otherwise.

## Two old assertions show open bugs

| | Marked test | What goes wrong |
|---|---|---|
| W16 | `UpgradesTest.andThroughOneFromALedgerWithNoSources` | A feed that is not started again after an upgrade from 0.4.0 is not missed: its town reads `complete: true`. That ledger names no sources, and nothing looks at its last total. The test simulates such a ledger. |
| W10 | `FullVisitorsTest.nobodyIsShedWithinTheStatedCapacity` | In 200,000 bytes, 8,804 of 42,000 reports are shed, though the load is within the stated capacity. With ten times the memory and phones, 8,833 of 420,000 are, from the 50th epoch. Phones that are remembered after they run out count as carried. `Eviction` keeps up to a quarter more, 8 for each shard, and those that have just run out. |

**W16 is fixed in 0.7.0.** The service area is [awaited](short-towns.md) until it has 98% of that ledger's last total again, and reads `null`. Retiring the largest source ends that too.

For W10, the shedder was told only of the phones that stand, and the marked test then passed. That was not kept.
By reckoning, full tables would take 88% or more of the memory that the manual gives to reports, in place of 70%, beside the half that is kept for rows. A proxy that runs out of memory exits, which is worse than shedding.
A fix has to evict the remembered phones first, by a rule that every holder applies alike.

**W10 is fixed in 0.7.0,** by [crowding](last-sender-in-the-tables.md). Tables that are over four fifths full remember fewer phones, and answers are `null` while brief ones must go.

## Restored, or as strict

| | Test | Now |
|---|---|---|
| W2, W7 | The checker's `null` coverage, and `PromisesIT`'s dead feed | If a stopped feed is a run's only fault, a `null` with no stated cause fails it. Other runs only count those, as `coverages_unknown_once_complete`, since a second fault may be the cause. |
| W3 | The checker's poor fixes | One part's claim 10 km, under a limit of 300 m. That was 200 m, which would refuse a network's cells. |
| W6 | `FaultSimulationTest` | The three rules that may fail are those of new and random phones. `neitherFaultMakesAnEpochIncomplete` demands complete epochs through the same faults. Read, not run. |
| W9 | `LossShapesTest` | 15 of 18 cases are held to 0.02. Each of the others may have one area within the promised 0.05: they are off by 0.022, 0.021 and 0.026. Over 50 areas of a town of blocks must get a number. |
| W11 | `LargeEpochsPaceTest` | A leap's first epoch may be 4 s late, and each later one 2 s. |
| W13 | `ReplayEndingTest`, `RandomRecordingsTest` | Renamed phones give the same bytes as fast clocks, and with `--to` no row may be lost. Read, not run. |
| W15 | The gateway's `RestoreTest` | The old disk is each of four servers, with both kinds of manifest. Read, not run. |
| W16 | `LostReportsTest`, `UpgradesTest` | Both cases of a client that declares nothing are back, and a feed dies across a rolling upgrade. One reads 0.9999, not 1: its faults are beyond the budget, and an incomplete epoch never has 1. |

## They fail, and ask for more than is promised today

| | Test | Result, and verdict |
|---|---|---|
| W8 | `OverloadTest` | `null` for 0.497. Its source was never complete, so the admitted share need not be its coverage. That share is checked, and `OverloadIT` has a source that was complete. That test's old line was not run. |
| W10 | `FullTablesTest` | At 8 MB, 15,819 of 169,000 reports are shed. Each proxy has 110,000 phones, where 73,000 are stated. |
| W11 | `PaceTest`, `LoadShedderTest` | Paces of 7,500 for 5,000, and 1,500 for 1,000. Both were exact values of an earlier formula, and today's are held as exactly. |
| W12 | `ForecastAnswerTest` | With storage silent, no exact numbers come. The old answer, with no estimate, gave one question two answers. |
| W14 | `VisitsTest` | A phone leaves a place after 90 s of silence, not 120. The manual says so, and both sides of the limit are tested. |

## Still looser, as their promises are

| | Check | What it lacks |
|---|---|---|
| W1 | An uneven loss | It allows 0.05, and one in 20 and one more may be off by any amount. Eight runs' worst was 0.014, but W9 shows that 0.02 can't be kept. `PromisesIT`'s dead feed now allows none over 0.05. |
| W4 | Holes under a long carry | A brief hole need not show for a carry. The old rule was not run. |
| W5 | Bounds and visits | Fixes of 100 to 200 m have no bounds, and a shed phone may resume a visit. The old rules were not run. |

**Its marked test** is `EvidenceTest.butNotTheGroundBesideIt`. An area that shares a tile with newly served ground reads `false`, and the checker waives that. [cover-47](bug-cover-47-new-ground-reads-complete.md) has the cause.

[Others were changed for 0.6.0](review-of-tests-changed-for-0.6.0.md).
