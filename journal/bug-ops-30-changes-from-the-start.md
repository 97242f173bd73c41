# ops-30: with an empty ledger, a change applied from the start

**Found by** the `t-ops` tester, a model.

**How it showed.** The proxies had lost their disks, and half of storage was not up yet. A place was redrawn. Its closed count of 244 became 0, for all of its history.

**Cause.** One server's answer is enough to change the catalog, so that dead servers can be removed. The ledger takes up storage's history only from a majority, and until then looked like a new cluster's.

**Fix.** A change of places or parameters waits until the ledger is known to have all that storage has. Other changes need no more than before.

**Test.** `ClosedPlacesTest.norWhileAnEmptyLedgerHasYetToHearMostOfStorage`.
