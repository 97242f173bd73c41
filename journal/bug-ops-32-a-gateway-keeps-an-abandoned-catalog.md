# ops-32: a gateway that ran through a restore kept a key that nobody could revoke

**Found by** the `t-ops` tester, a model.

**How it showed.** Nothing had been changed before the backup. A key that was created after it still got 200 after the restore, though `key list` lacked it and `key revoke` knew of no such key.

**Cause.** The gateway waited for the new history's catalog, and kept the old one meanwhile. The first version is never published.

**Fix.** A gateway [chooses its catalog](bug-ops-26-an-old-disk-backdates-changes.md) whenever it begins to follow a history, and that may be the one in its settings.

The tester also saw once that `reopen` did not hand on its folder's revocations, as other commands do. It does now (`ChangesTest`).

**Test.** `RestoreTest.aGatewayThatWasLeftRunningGoesBackToTheFirstCatalog`.
