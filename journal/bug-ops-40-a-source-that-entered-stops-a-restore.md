# ops-40: A source that had entered the catalog stopped a restore

**Found by** `BackupIT`, before any release had it. Fixed.

**Cause.** A source now enters the catalog by itself, which raises its version. The backup had version 3, with the source, and the operator version 4, with a revoked key too.
The emptied cluster started from settings of version 2, and the operator's next command handed it the revocation, as its own version 3. `CatalogChoice` asked that all catalogs form one chain, and two of version 3 don't.
Before, the two had been equal by luck.

**Fix.** Each catalog must be followed by some later one. The newest then still has all that any has, which is what the check is for.

**Test.** `BackupIT.aClusterThatLostEveryDiskComesBackAsItWasWithLaterRevocations` failed in two runs of two before it.

**The same kind.** Whether one catalog follows another does not look at sources, since they can be retired. So an emptied cluster that raised its version past the backup's lost the backup's settings of sources. `restore` now [sees that by the audit trail](bug-ops-26-an-old-disk-backdates-changes.md#exclusions-the-audit-trail-and-other-settings), and refuses.
