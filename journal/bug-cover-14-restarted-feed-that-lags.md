# cover-14: a feed that started again with a lag read as an empty town at coverage 1

**Found by** the `core4` tester, a model, in the fix of [cover-2](bug-cover-2-a-lagging-feed-reads-empty.md).

**How it showed.** A town's feed was closed, and its next run was 40 s behind. For two epochs, 10,000 phones read 5,043 and then 0, at coverage 1.

**Cause.** While a table had a phone, it ignored notices from any other source, lest a late copy of a feed take its phones over. The closed source was not failing, so nobody missed them.

**Fix.** Any source's notice holds. The phone passes to that source unless its own is failing, and [not in the epoch in which it runs out](bug-cover-19-a-late-copy-takes-a-silent-feeds-phones.md).

**Test.** `RefusedReportsCoverageTest.aFeedThatIsClosedAndStartsAgainWithALagLacksItsTown` failed before the fix.

**Cost.** A second feed that is a late copy now causes [cover-15](bug-cover-15-late-reports-lower-coverage.md) at any lag.
