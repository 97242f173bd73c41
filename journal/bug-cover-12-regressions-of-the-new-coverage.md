# cover-12: five regressions, and a near one, of the new coverage

**Found by** the second `proxies` tester, a model, within half an hour of the change.

| How it showed | Cause | Fix | Test, in `SwitchedOffPhonesTest` |
|---|---|---|---|
| A successor brought back the larger of a dead feed's two towns. The other read 0 at coverage 1. | Over half made the source replaced, and dark tiles needed 400 phones. | A source is not replaced while its missing outnumber the counted in any tile or quarter. | `aSuccessorThatLacksAThinTownDoesNotEmptyIt` |
| Replacing one feed made a passing train's tile dark for good, on another feed. | Any write-off darkened every tile that had just emptied. | A replacement darkens nothing. After the hour, only tiles of that source's own missing phones can be dark. The list of crowds is used only if forgotten phones never came back. | `aCrowdThatMovesOnIsNotMissedWhenAnotherFeedIsReplaced` |
| A feed that sent every 20 s read 0.92, and a 2 s pause gave 0.945, with 1.5% of phones switching off in each epoch. A resent 503 gave 0.955. | Any trouble made a source fail for a carry, and all who switched off meanwhile were missing. | A short trouble lasts only if it silenced 1% more of the source's phones than usual, or 5% until that is known. The ledger keeps the usual number. | `aFeedThatSendsInBatchesIsNotFailingBetweenThem`, `aShortPauseThatKeepsNobodyOutIsOverAtOnce`, `aShortSilenceThatKeepsOutAFewPhonesShowsThem`; none for the 503 |
| After an upgrade, coverage stayed null for an hour if 1% fewer phones reported. | An older ledger was taken for a lost one. | It waited one carry. That is undone; see below. | |

The first tests had no phone that ever switched off or moved, so they could not see the price of erring low.

**What it costs.** A trouble shorter than the carry that keeps out under 1% of a source's phones shows only while it lasts. That is 5% for a source that sends in batches, or has not been well for a carry:
it has no epoch that shows how many phones usually switch off, and a silence looks the same from outside.
A batch that drops 4% of the phones is the same input as 4% switching off. `CoverageLimitsTest.aFeedThatSendsInBatchesLacksAFewPhonesThatItDropped` is expected to fail.

**The upgrade.** With a wait of one carry, a feed that did not come back from the upgrade left its town at 0 and coverage 1, since the older ledger lists no sources. An upgrade stops every feed, so that is likely enough.
An older ledger is again taken for a lost one (`LastMemoryTest`). Coverage is then null for up to an hour, once, if 1% fewer phones report; `cert revoke` ends it sooner.

**A copy that fills a batching feed's holes.** A feed that sends every 13 or 15 s has a hole every few epochs. If it sends its last 90 s again, that fills one, and it has had a carry with none. It is then taken for an even feed,
whose holes are [troubles for ten minutes](bug-cover-23-a-second-silence-ends-as-whole.md). With 1% of its phones switching off in each epoch, coverage fell to 0.79 for a true 1.
Seeds 2407 and 2015 of `RandomFeedsCoverageTest` show it, and are expected to fail. A shorter wait would let an even feed's repeated silences read whole.

**Closed by [named sources](named-sources.md).** The rules that these regressions were in are deleted. A batching feed's phones switch off with no effect (`SwitchedOffPhonesTest.evenBetweenBatches`). A batch that is thinned upstream is [a loss that nobody can see](../docs/promises.md#losses-that-nobody-can-see). The tests named above this paragraph went with the old design.
