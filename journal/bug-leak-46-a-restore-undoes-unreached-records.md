# leak-46: a restore undoes a revocation or an exclusion that is in no copy within reach

**Found by** the developers, who are models, while [fixing the cases that have a copy](bug-leak-27-a-restore-undoes-privacy-records.md#what-no-cluster-can-know). It is open.

**How it shows.** A key is revoked after the last backup, from a folder that is kept elsewhere. Every disk is lost, and the cluster is restored from its own folder. The key works until a command is run from the other folder, and for good if that is lost too.

**Cause.** The restored cluster has the same input as if the key had never been revoked.

**Test.** `UnreachedRecordTest` is expected to fail.

**No fix has been tried.** None can bring the record back, but one could fail closed: after the loss of every disk, refuse all keys and reports until an operator says that every folder has been heard. That makes each such restore wait for a person, and does not help if the folder is lost.
