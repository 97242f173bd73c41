# ops-39: a place on wider ground stopped revocations after a restore

**Found by** the `t-ops` tester, a model.

**How it showed.** After a backup, `bbox` was widened and a place added on the new ground. After the restore, and until `reopen`, `key revoke` and `node remove` were refused: the place "is not inside the service area".

**Cause.** Every change held every place to the area of the ledger's last epoch, which the restore had put back.

**Fix.** Only places that a change adds are held to it. The area never narrows, so a stored place has passed for good.

**Test.** `CatalogValidatorTest.aStoredPlaceOnGroundThatIsYetToBeServedStopsNoRevocation`, which failed before.
