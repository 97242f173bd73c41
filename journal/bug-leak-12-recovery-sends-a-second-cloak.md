# leak-12: `node recover` sent a second cloak, and jammed the cluster

**Found by** the `operator` tester, a model.

**How it showed.** The leader died with an uncommitted epoch in its log. The others published that epoch without it, and later lost their disks. After `node recover`, storage received the old leader's cloak, refused it, and was sent it without end.

**Cause.** A recovery commits all of the surviving log, and its unpublished releases were sent like any others.

**Fix.** After a recovery, if storage has notice of an epoch that the ledger has yet to publish, the notice may be of another release. The ledger then drops its unpublished releases, and goes on from storage's newest manifest.

In a cluster's very first epoch storage has no manifest to go on from, so there the ledger starts over from nothing (`StartOver`), and those epochs become a gap.

**Test.** `LostHistoryTest.aRecoveredLedgerSendsNoReleaseInPlaceOfOneThatMayHaveLeft` and `norDoesItWhenThatIsTheClustersFirst`.

**Cost.** An epoch that was being published as the majority was lost becomes a gap. None of its reports had been acknowledged.
