# cover-3: after proxies restarted, coverage was a guess

**Found by** `chaos` and CI (as test-1), and by the `record` and `proxies` testers, both models.

**How it showed.** After two or all proxies restarted, a town read 0.72 for a true 0.01, or 0.91 for 0.66. A dead feed's town read 0 people at coverage 1 after such a restart, or after an hour.
`PromisesIT.everyPromiseHoldsUnderMixedFaults` failed in one run of four, and got a submission refused.

**Cause.** Only the phone tables know where a silent phone was. Without them the sealer took the shortfall from the last total, halved it each epoch, and charged it to every area alike.
Each of [the earlier designs](coverage.md) refined that guess.

**Fix.** The guesses are deleted: the shards' `forgotten`, the sampling of old tables, the scaling of new phones and the doubted share. Where the proxies can't know, the manifest
has `reached` 0, and answers have a null `coverage` and no estimate. [feeds.md](../docs/reference/coverage.md) lists when.

| Question | Choice | What lost |
|---|---|---|
| When is it known again? | A carry after the loss, if every source that the ledger lists is well. If one is not, when it is back or new sources have 99% as many phones. | Comparing totals alone: a large city's drift hides a dead town. It is used only when the ledger is lost too, where the manifest's headcount stands for one dead source. |
| What of a feed that stays dead? | After an hour, a crowded tile that has next to no phones keeps its crowd as a noisy number in the ledger, until it reports (`DarkTiles`). | Keeping the phones for good: one trial feed, ended with Ctrl-C, would lower a cluster's coverage for ever. Unknown for good: one dead town would take every estimate in the country. |
| What of a feed that crashed and was started again? | Once over half of its phones come through newer sources, the rest are missed for one more carry. | Going by certificate: feeds share one. Going by any source: a mirror of most of a feed would write off the rest. |
| What if the feed dies as the whole ledger is lost? | Halfway through the hour, the leader reads the crowds back from the blocks of the last epoch that had a coverage (`StoredCrowds`). | Listing the crowds in every manifest: up to 4,096 more numbers an epoch, and one more noisy view of each. |
| What if a feed is gone for good? | `cert revoke` closes its sources and drops their dark tiles (`RevokedFeedTest`). A feed names its certificate in `progress`. | A command of its own. |
| Gaps in place of unknown? | No. | A gap leaves the tables as they are, so they would never fill. |

**Tests.** `TownCoverageTest.afterTablesAreLostItIsUnknownForAtMostTwoCarries`, `aDeadFeedsTownIsNeverEmptyAndWholeButIsWholeOnceItReports` and the cases beside them, such as `aFeedThatDiesWithTheWholeLedgerLeavesItsTownMissing`.
The checker's new `UnknownCoverageCheck` fails an unknown within the budget or past its time. `CoverageCheck` still holds every number to 0.02. Tests that expected a guess now expect unknown.

**Cost.** After two proxies restart, no area has a coverage, an estimate or a CAMARA answer for 40 s at the defaults. If a feed died with them, or the ledger was lost and the city has shrunk by 1%, that can be an hour.
A window that holds one such epoch has none either. Ledger entries and states are version 3, so proxies of versions 2 and 3 can't run together.

**Two points of the checker.** `TrafficCheck` failed any read by a proxy, so it would have failed the reading back of crowds. The check was wrong: such a call names only what storage has.
`ReadBackCheck` now allows that one epoch, half an hour on, and nothing else (`TrafficCheckTest`).

Coverage may also be unknown after a run's first two epochs, if they kept a phone out. A cold cluster that loses reports is overloaded, and has never heard of those phones, so no number could be right.
The allowance is still looser than the promise, since one phone is enough for it. Each run reports `kept_out_while_warming_up`, from which a tighter bound can be set.

**A thin town.** After the hour, a town with under about 100 phones in each tile read 0 at coverage 1. Such tiles are now [remembered together](bug-leak-13-widening-splits-a-dark-tile.md), by squares of 4 × 4.
`DarkGroundTest.aTownThatIsThinInEachTileStaysMissingUntilItReports` shows it. Crowds are read back from storage in their own epoch's tiles, so a change of the service area no longer loses them.

**What it still can't tell.** Each case has a twin that gives the proxies the same input. The tests are in `CoverageLimitsTest`, and expected to fail.

| Case | Its twin | Test |
|---|---|---|
| A feed with under 1% of all phones dies as the whole ledger is lost. | Its crowd has moved on, and the city's total has drifted. Storage knows no sources. | `aSmallFeedThatDiesWithTheLedgerIsMissed` |
| After the hour, a dead feed's phones are not kept where other feeds report, or under about 100 in a square of 4 × 4 tiles. If the tables were lost, it takes 20 k, in tiles of about 100. | A trial feed was ended with Ctrl-C, or its phones come through another under other names. Fewer than the holdback can't be kept at all. | `aTownWithTwoFeedsGoesOnLackingTheDeadOnes` |
| A successor takes only some of a town's phones, but over half of the dead feed's. | The rest have switched off, and must not keep coverage low. | `aSuccessorThatLacksAThirdOfTheTownShowsIt` |

If the tables are lost and a feed never returns, a crowded tile that has really emptied meanwhile reads as missing, until it has phones again.

[cover-12](bug-cover-12-regressions-of-the-new-coverage.md) has what a tester found in this design.

**Closed by [named sources](named-sources.md).** A source is in the catalog, so it is waited for after an hour and after a lost ledger, however small it is and whoever else serves its ground (`ProxyFaultsTest`, `SilencesTest`). A successor with another name hides nothing (`RunsTest`). One with the same name that lacks phones is [a loss that nobody can see](../docs/promises.md#losses-that-nobody-can-see). The tests named above this paragraph went with the old design.
