# core-42: after an overload, a phone's older report beat its newer one

**Found by** the `t-record` tester, a model, with no fault. 1,000 phones reported from B and 1,000 from outside. A burst made the next two epochs shed.
In the third, their reports from 3 s earlier, at A, arrived. 1,401 were `counted`, and A read 1,403 where nobody was.

**Cause.** A scan drops a shed phone's entry, and with it the time of its newest report. As in [core-40](bug-core-40-a-raised-carry-revives-older-reports.md), any report within the carry then looked like the newest.

**Fix.** A late report is `overloaded` if it is from before the end of an epoch that began to shed its phone. No forgotten report, not even a fast clock's, is newer than that.
Each proxy takes the earlier shares from the ledger's decisions (`PastShares`), so no call changed.

| Option | Why not |
|---|---|
| Keep a shed phone's time | Full tables shed to free that very memory. |
| Refuse all that is from before the end of the last epoch that shed the phone | After a long overload, that refuses late reports which are surely the newest. |
| Let feeds refuse them | A feed that has just started, as each JSON request's has, knows no earlier share. |

**Test.** `ReadmittedPhonesTest.anOlderReportNeverBeatsOneThatWasForgotten` stored 149 phones for 20 without the fix. In the tester's script A now reads 0, in both trials of one run.

**Cost.** Such a report is refused even if it was its phone's newest. That takes a phone that is shed and taken again within a carry, and a report that is over an epoch late, or sent just after one epoch's shedding.

## A proxy that missed the decision

The ledger keeps 128 decisions, and the advised carry is 360 epochs. So a proxy that restarted, or was cut off, copied tables that lacked phones by decisions that it had never heard of.
In `ForgottenSharesTest.norIsItAfterARollingRestart`, 200 phones leave the service area, and full tables drop some of them. About 38 minutes later the proxies restart in turn, and the phones' older reports arrive. 150 phones were stored for 20.

Now the last part of each copied table brings its giver's shares, and 20 are stored.

**Cost.** About ten bytes in each copy for each epoch that dropped phones. A proxy of 0.5.0 sends no shares, so an upgrade within a carry of such an overload can still forget them.
