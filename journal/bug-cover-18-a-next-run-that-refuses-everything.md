# cover-18: a feed's next run refused every report, and its town read 0 at coverage 1

**Found by** the `t-record` tester, a model.

**How it showed.** A town's feed was closed, and its next run was 400 s behind, or an hour ahead. The town read 0 of 8,280 at coverage 1 for as long as that lasted.

**Cause.** Such reports get no notice, and a source without rows or phones was not judged at all.

**Fix.** Coverage is unknown while an open source refuses most of its reports, or a short run all of them, and feeds that have lately closed left phones that have not come back (`NextRuns`).
The ledger's recent decisions show those feeds. After that, the refusing source's `peak` remembers the number.

| Option | Why not |
|---|---|
| Notices for those reports | A position that is hours old is a guess, and an `invalid` row has no phone. |
| Any source that refuses many reports and has next to no phones | The first fix. The `v-cover` tester, a model, showed that one JSON request of 100 reports of yesterday made coverage unknown everywhere for 40 s. A stale mirror did so for good. |
| Trust any source's `peak` | The same tester saw that a mirror which turns stale then keeps coverage unknown for good. `aMirrorThatTurnsStaleChangesNothing` failed with it. |
| Ask that the city's total has fallen | A large city's drift hides a small town, or passes for one. |

**Tests.** `OtherRunsCoverageTest.aNextRunThatRefusesEveryReportMakesItUnknown` and `StaleReportsTest`, whose `oneRequestOfYesterdaysReportsChangesNothing` failed with the first fix.

**Cost.** A new feed that refuses everything from its start, or a next run that starts over 128 epochs after the last, leaves its town at 0 and coverage 1: [nobody has heard](bug-cover-9-a-feed-of-refused-rows-reads-empty.md) of its phones.
So does a feed of short runs, once they have refused everything for 128 epochs. A next run that refuses under half of its reports is not seen either.

**What stays.** A feed closes for good, and another source sends only stale reports. The proxies get the same input from a broken next run, since such reports name no phone. Coverage is then unknown everywhere with nobody kept out.
`StaleReportsTest.norOnceAnotherFeedHasClosedForGood` is expected to fail.

One stale request also makes it unknown, for 40 s, if the closed feed has run again with a few percent fewer phones. In the epochs of the handover both runs have phones, as has a mirror that has since closed, and each is then taken to need a next run.
Leaving such a run out could hide a small town's own feed. Seeds 2465 and 1252 of `RandomFeedsCoverageTest` show it, and are expected to fail.

**Closed by [named sources](named-sources.md).** A next run that refuses every row reads 0 in its own town, and leaves others complete. A source that has never been complete still makes every area incomplete while it sends, but `status` names it, and it is forgotten a carry after it stops (`RunsTest`). The tests named above this paragraph went with the old design.
