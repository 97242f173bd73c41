# ops-31: a paused proxy appended a change after its time

**Found by** the `t-ops` tester, a model.

**How it showed.** A proxy was paused while it checked a `place add`, and went on 40 minutes of the cluster's time later. The place then began in the past, and a closed window's answer changed.

**Cause.** The time was checked before the change was appended, and the ledger compared only versions.

**Fix.** Such a change is a `TimelyChange`, which names the last epoch that it may follow. The ledger passes over it after that.

**Test.** `ClosedPlacesTest.aChangeThatReachesTheLedgerAfterItsTimeIsNotTaken`.

**Cost.** Version 3 of the ledger's entries has one more kind. A change that crosses the start of a slot is checked again. The `v-ops` tester, a model, saw `place add` refused for that in 2 of 12 runs during a replay, so the command now drafts it again for a later slot (`ChangesTest`).
