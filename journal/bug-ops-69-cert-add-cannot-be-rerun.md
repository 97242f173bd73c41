# ops-69: an interrupted `cert add` can't be rerun

**Found** by a tester, which is a model, on 0.7.0, in 10 of 10 kills. Once the catalog had the operator's partner key, a second run said "the name anna is taken", and `cert revoke anna` found no folder. The key stayed active.
A feed's half-written folder was refused likewise. **Fixed.**

**Cause.** `CertificateAdmin.addClient` adds the key before it writes the folder, and took the key, or any folder, for a finished run.

**Fix.** It first writes `.adding-NAME` in the cluster's folder, with the role and the key's secret, and deletes that last. A run that finds it goes on with the same key.

**Test.** `InterruptedCommandsTest.aClientWhoseFolderWasNeverFinishedCanBeAddedAgain` stops a real run where it would make the folder. It replaces a marked test that deleted a finished folder.
That looks just like a folder that was moved away, whose name `ChangesTest` requires to stay taken.
