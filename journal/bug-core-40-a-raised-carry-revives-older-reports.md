# core-40: after `carry` was raised, a phone's older report beat its newer one

**Found by** the `t-record` tester, a model, with no fault. `set carry=2m` came into force at the hour. 45 s before it, 1,000 phones reported from B and 1,000 from outside.
3 s after it their reports from 10 s earlier, at A, arrived. All were `counted`, and A read 2,010 at coverage 1.

**Cause.** The tables forget a position once it has run out. A longer carry took reports from a time that they had already forgotten, so any such report looked like its phone's newest.

**Fix.** `GrowingCarry` lets a raised carry grow by one epoch in each epoch, so the oldest time that stands never moves back. Scans and feeds are both given that carry.
Feeds need it too: they give notice of a report that is too late, and without notices a lagging feed's phones would not be missed.

| Option | Why not |
|---|---|
| Compare with the time that is kept of a silent phone | It is kept only under the wall clock, and while the tables are under a third full. It may also be that of a report with no position. |
| Keep positions for the longest carry that could be set | Ten times the memory for phones that are gone, for a change that is rare. |
| Store the grown carry in each manifest | An hour's epochs share their rules. |

**Test.** `RaisedCarryTest.anOlderReportNeverBeatsANewerOneThatHasRunOut` failed without the fix. In the tester's script all 2,000 reports are now `late`, and A reads 0.

**Cost.** A longer carry takes as long as it has grown to reach its full length. The refused reports count as those of a lagging feed, so A's coverage was 0 in that epoch ([cover-15](bug-cover-15-late-reports-lower-coverage.md)).
