# The tests that changed for 0.6.0

Models that had not written the fixes compared each changed test with its earlier form, mostly by reading. Those that are not named here were as strict, or had demanded a bug.

## Up to commit e2c1c8bc, against release 0.5.0

| Test | Finding | Now |
|---|---|---|
| Replays: eight deleted, and nine loosened | Five guarded a thin ending's true rows, which were then refused with exit 0. Others guarded pipes with many fast clocks. | Restored with [feed-2](bug-feed-2-few-phones-move-time.md). `ReplayTest`, `ReplayEndingTest` and `RandomRecordingsTest` have every case and assertion of 0.5.0. |
| `SwitchedOffPhonesTest`, `BadRowsTest` | A sudden mass switch-off may now read `null`, and the tests don't say from what size | Restored. Both have a case in which 14% go at once and every epoch is complete, and `howeverFastTheyGo` says when the `null` may begin. |
| The checker's `AnswerCheck` | It allows an open range whenever `coverage` is `null` | Restored: only for an incomplete answer, or where the scan finds a sudden fall. With no manifests to scan, it is as before. |
| The planted bug `P3-wait-for-a-replaced-run` | It was cruder | Restored: it breaks only an overlapping deploy. The reviewer did not run it. |
| `ProxyCluster` | Its clusters with no holdback never run version 6 | The build runs their fault tests again at version 6, with 40 seeds. `LostHistoryTest` and `LiveHoldersTest` are not among them, nor is the case of version 5's wait. |
| `LearnedForecastTest` | A new area may read two hours of three days from storage, where it read none | Accepted, as the cost of [est-64](README.md#bugs). The test names those six hours exactly. |
| `UsualLevelTest`, `CountryReadsTest`, the checker's `RouteCheck` | They had stopped holding for older epochs | Restored |
| `OptOutListTest` | It had stopped covering old phone keys | Restored |
| `LocalClusterTest` | Exact, but it no longer covers a feed of version 5 | Restored. At version 5, the feed's catalog must equal the whole one. |

## From there to commit 5115f839

| Test | Change | Verdict |
|---|---|---|
| `ThinCrowdTest.aThinStartOrEndIsCountedOrAskedAbout` | It ran as a file, and no longer as a pipe | Was looser. The pipe is back: it may count its safe part, but must then fail and name the whole span. |
| `PrivacyRecordsTest.oneThatComesBackHoldsAfterTheEpochsThatAreOpen` | It demands refusals until the exclusion begins, but only at version 6 | Was looser. Version 5 is back, marked for leak-27. |
| `ExpiryMarkTest` | Its older cases did not run at version 6 | They now run at 5 and 6 |
| `chaos --once-each` | It waits up to 30 s for a source to be complete, and fails if a needed check had no work | Stricter on the whole. Its first fault now seldom meets a source that is still settling. |
| The planted bug `P3-know-no-loss` | Its run has no unruly feeds | Restored: it is caught with them. See [test-22](bug-test-22-a-check-with-no-work-passes.md). |
| `PartitionsTest`'s batches, and `SmallSignsTest`'s idle phones | More cases, beside the old set-up and the old deadline | Stricter |
| `ThinCrowdTest.aPauseAmongSlowClocksCostsNoGoodRow` | Time need not start at the good rows. No row may be refused, for four errors and four pauses. | Accepted. It had never passed, and asked for [what can't be known](review-of-limits-for-0.6.0.md). |
| `ShrunkenCrowdTest` | More phones than can be followed must reach their true end, where one case had to ask. A case with fast clocks is new. | Stricter |
| `LossesTest`, `SurveyTest`, `Recordings` | They follow new signatures. The fixture counts strays as `Feeder` does. | As strict |
| `BackPressureTest` | Its sender also waits while it is too fast, after 30 s of calm. Each wait has a bound. | As strict with `GroupMemberTest`, which shows that a member waits so |
| `GroupMemberTest` | Its mock topic moved to `MemberOnATopic`. A paused partition no longer throws. | As strict: no assertion changed |
| `DamageTest.aServerWithAFlippedBitIsNotCalledWell` | Deleted. It had never passed. | As strict: `LostDataIT` needs every flipped bit mended once a real `status --check` passes |
| `OptOutChoiceTest` | Its hand-on writes a note | As strict: `AdminClient` writes the same |
| `CrowdTrialTest.soItDoesBesideAMotorway` | One of four lines, with the same road, square and bound | Stricter |
| The checker's `RouteCheck` | It expects a count where the range is wide only upwards, with no `blur` | As strict: it still demands one exact answer |
| `SmallSignsTest`'s ended opt-outs | They now really end | Stricter |
| `StolenKeyTest`, `OldLossesTest`, `RandomLivesTest`, `RandomDisastersIT` | More cases, an exact coverage, both promises, and more kinds of disaster | Stricter |

## From commit 01f42df4 to 00afba59

Another model read these, and ran nothing. The last four rows were read before they landed. Each finding went to the change's author.

| Test | Change | Verdict |
|---|---|---|
| The record's `feeds.py` | One `unknown` in a reply sends the body again, and drops all its verdicts | Was looser: a row that this reply acknowledged could be lost unseen. It now resends only if all are `unknown`. |
| `GroupMemberTest` | The backlog's test starts one poll earlier | Accepted, as feed-48's stated cost. No assertion changed. |
| `UnevenPartitionsTest` | Its fake sink works out its room from the inflow | Accepted: it had never passed, and `BackPressureTest` has the real rule. Neither covers `FeedSink`, which joins them. |
| `MemberOnATopic` | A fetch starts at the first batch that claims to reach the position | As strict, and two marks came off |
| `LostHistoryTest` | Sealing beside a dead server runs at version 6 | Accepted: it had never passed. `ReconcilingTest` holds version 5's wait. |
| `OperationsIT`, `StartGateTest` | A recovery names the dead voter | Accepted, but narrower: the plain command's minute is left to `AbsenteesTest`. |
| `SavedDataIT` | Every fixture needs `reopen` | Accepted, as leak-8's cost. Closed answers are still compared first. |
| `TrafficCheck` | It reads prepared manifests | As strict for published ones. One that is only prepared escapes `ManifestPartCheck`, though storage has it. |
| `ManifestPartCheck` | Under estimator 2, a square's thin tiles are one more term | Wider only by that term, which needs k |
| `LearnedForecastTest` | Three hours of three days, for two | Accepted. It names them exactly. |
| `AnswerCheck`, `SeedOutcome`, `BadRowsTest`, `LocalClusterTest`, `LossShapesTest`, `LargeEpochsPaceTest`, `RecoveryTest`, `CopyDiskTest` | More cases or tighter bounds | Stricter |
| `CarryModel` | A poor or outside fix that was too old when answered may be missing, if its epoch has an `unavailable` | Accepted, with a test of both sides. It could be held to the same feed. |
| `ExpectedFeedsTest` | After a clean close, a successor that lacks 3 or 10% reads `null`, where it read `false` | **A weaker promise,** which cover-48 requires: it ends as `true`. `promises.md` must say so. Killed runs keep the old assertion. The closing cases exempt every epoch from the final check, and need not. |
| `RunsTest` | The run whose successor lacks a third is killed, where it closed | **Looser.** Run both. |
| The record's `check_epochs.py` | `null` passes for six minutes after such a deploy | **Looser than required.** It passes in every area, and beside any other fault. |

**The thin tiles' term keeps P5.** It has noise of its own, needs k after the holdback, and is chosen by held-back numbers alone.
But such a phone is now in its square's noisy count as well as its tile's, so `NetworkObserver`'s figures need that term too.
