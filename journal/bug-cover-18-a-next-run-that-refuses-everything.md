# cover-18: a feed's next run refused every report, and its town read 0 at coverage 1

**Found by** the `t-record` tester, a model.

**How it showed.** A town's feed was closed, and its next run was 400 s behind, or an hour ahead. The town read 0 of 8,280 at coverage 1 for as long as that lasted.

**Cause.** Such reports get no notice, and a source without rows or phones was not judged at all.

**Fix.** An open source that refuses many reports, and has next to no phones in the tables, has lost phones that nobody has heard of. Coverage is then unknown, as it is for any such loss.

**Option that lost.** Notices for those reports: a position that is hours old is a guess, and an `invalid` row has no phone.

**Test.** `OtherRunsCoverageTest.aNextRunThatRefusesEveryReportMakesItUnknown`.

**Cost.** One broken feed takes every area's coverage and estimates, until it is mended, stopped or revoked. So does one that breaks while it runs, once the tables forget its phones after an hour.

**Found in the fix** by the `v-cover` tester, a model, from reading. A mirror of another feed has no phones of its own, so some invalid rows in it made coverage unknown everywhere, for good.
A source that delivers reports is now not taken for unheard. `OtherRunsCoverageTest.aMirrorThatRefusesSomeOfItsReportsChangesNothing` failed before.

**Open.** That cost breaks the promise that coverage is known within the budget. `v-cover` showed that one JSON request of 100 reports of yesterday makes it unknown everywhere for 40 s, with every phone counted; 50 do not.
The rule should ask that as many phones have lately left the tables. It has no test yet.
