# cover-13: phones that report once a minute kept coverage unknown for an hour

**Found by** reading the code, from a tester's lead. Both were models. It was shown in the simulation, not on real processes.

**How it showed.** Half of the phones report once a minute, all in its first half, so the count rises and falls. After the ledger was lost, coverage stayed null though every phone was back.

**Cause.** Each epoch with 1% fewer phones than before the loss made coverage unknown for another carry. The count was never at its peak for that long.

**Fix.** Once new sources have had as many phones as the dead ones, in any epoch, those are no longer waited for. From then on the tables know who is missing.

**Test.** `SwitchedOffPhonesTest.norDoPhonesThatReportEarlyInEachMinuteAfterALostLedger` failed before the fix.

**Cost.** None.
