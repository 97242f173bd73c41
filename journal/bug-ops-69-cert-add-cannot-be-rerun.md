# ops-69: an interrupted `cert add` can't be rerun

**Found** by a tester, which is a model, on 0.7.0, in 10 of 10 kills. Once the catalog had the operator's partner key, a second run said "the name anna is taken", and `cert revoke anna` found no folder. The key stayed active.
A feed's half-written folder is refused likewise.

**Cause.** `CertificateAdmin.addClient` adds the key before it writes the folder, and takes the key, or any folder, for a finished run.

**Open.** No fix was tried. A missing folder can't be the sign, since operators' folders are moved away; a note of the run under way could. Use another name, and revoke the key.

**Test.** `InterruptedCommandsTest.anOperatorWhoseFolderWasNeverWrittenCanBeAddedAgain`, marked.
