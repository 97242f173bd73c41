# ops-34: an operator's folder kept changes that a restore gave up

**Found by** the `t-ops` tester, a model.

**How it showed.** An operator made two changes after the last backup, and the cluster was restored from another folder, without them. Later it was restored again, from the first operator's folder.
A place that had been redrawn there now applied to closed epochs, and its count went from 306 to 76. A key that this operator had revoked in between worked again.

**Cause.** A folder takes only a higher version, and the restored cluster had yet to pass this one's. `restore` took the highest catalog that added to the backup's, and did not hold it against the backup's epochs.

**Fix.** `restore` leaves out a catalog that would alter the epochs of the backup or of the running cluster, and says so. It refuses if that would lose a revocation.
A folder that sees a revocation in a catalog whose version is no higher than its own keeps that one too, signed, as `catalog.rival`. `restore` takes it in place of the folder's if it is of the backup's history.

**An attempt that failed.** Raising the cluster's version above the folder's, so that the folder takes the live catalog. A cluster that has lost its disks and started on old settings looks the same.
The `v-core` tester, a model, showed that one `key create` there then wiped what the restore needed.

**Tests.** `ChangesTest` and `CatalogChoiceTest`.

**Cost.** `status` reads the catalog from two proxies. A folder may have one more file, in the format of `catalog`. Until the cluster's version passes such a folder's, a restore from it can bring back
the keys and nodes that were given up, and changes that had yet to begin when the backup was made.
A revocation on a cluster that has lost its disks and runs on the backup's catalog makes a rival too. The folder's later changes then come back only through the proxies' settings, or if `catalog.rival` is deleted.
