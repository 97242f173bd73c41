# cover-15: late reports lower coverage with nobody missing

**Fixed for a copy that is sent in one go. Open for a slow copy, and for a crowd that shrinks under a lag.** The counts are right, but `coverage` is too low, and CAMARA may give no answer.

**Found by** the `core4` tester, a model, in the fix of [cover-2](bug-cover-2-a-lagging-feed-reads-empty.md). 1.5% of phones switch off in each epoch.

| Input | Coverage, for a true 1 |
|---|---|
| A feed is handed its last 90 s again | About 0.9, for a carry |
| A feed is a steady 22 s behind, and refuses nothing | 0.98 |

**Cause.** A late report was taken to show that its phone is on now. It only shows that the phone was on then, and the tables had forgotten those that have switched off since.

**Fix.** A notice carries its report's age, and a table keeps a silent phone's last time for five minutes. A notice of nothing newer does not bring that phone back.
A phone that is still counted lags no more once it reports in time, or its last report comes again.

**Test.** `LateCopiesAndLagsTest.reportsThatAreSentAgainLowerNothing` read 0.80 before the fix, with 3% switching off in each epoch.

**Cost.** 32 bytes for each phone that has switched off in the last five minutes. They must never make a proxy shed, so all are dropped while any proxy's tables are over a third full, and a copy then lowers coverage as before.
The decision records that, so a standby makes the same table.

## What stays

| Case | Why the proxies can't know | Test, expected to fail |
|---|---|---|
| A copy that takes some epochs, or never ends. A phone that is counted when the copy reaches it, and switches off before the copy has its last report, is missing for a carry. | Until then its input is that of a feed that [started again with a lag](bug-cover-14-restarted-feed-that-lags.md), or of a phone whose clock fell behind. A build that ignored late reports older than the phone's newest read 1 for a true 0.8 as a lag began. | `norDoThoseThatAreSentAgainSlowly` |
| Under a lag, phones switch off and none on. | Take two towns with the same reports up to 24 s ago. In one, 7% more phones have switched on since. The proxies have the same input, and the truths are 1 and 0.93. | `aLagThatKeepsNobodyOutLowersNothing` |

The second test first had as many phones switching on as off, and expected 1. That was wrong: the lag keeps the new ones out.
`aLagLacksAsManyAsTheTownWouldHaveWithoutIt` holds that case to a twin town without a lag. Going by each phone's interval, so that an overdue phone is off, would read 1 there.

**Options that lost on paper.** Believing notices only from a source's second epoch of them delays every real lag by an epoch, and a copy can span two. A filter of sent reports in the feed costs 150 MB at full size, and misses another feed's copy.

**Closed by [named sources](named-sources.md).** Notices of late reports are deleted. Old reports that are sent again make their source incomplete for a carry, but its `coverage` goes by its phones, and so stays near 1 (`BadRowsTest.reportsThatAreSentAgainMakeItIncompleteForACarry`). The tests named above this paragraph went with the old design.
