# test-23: no test can see a missing sync

**Found by** a model that read the journal, the manual and the history of release 0.5.0.

**Cause.** A killed process leaves its writes in the page cache, so they outlive it with or without a sync. Power cuts were last tried on 0.3.0, and [the ledger's two later syncs](ledger.md) rest on reading.

**Fix.** `PowerCutIT` runs a cluster and its commands with a small library in `LD_PRELOAD`, which copies each file or folder as it is synced. After every node is killed, `VolatileDisk` builds the disk anew from those copies alone.
Every file of the nodes, the operator and the backup must come back byte for byte. The cluster must then start, give the same count, keep a revocation, and go on.

It found [leak-37](bug-leak-37-a-power-cut-takes-the-audit-log.md). With three syncs taken out at once, it named the files of each: the ledger's folder, storage's files, and a backup's block logs.

**Options that lost.** A Java file system would miss Ratis, which uses `java.io.File`. FUSE or a device mapper needs privileges that a build should not.

**What it can't see.** The cut comes when the cluster is at rest, so a sync that follows its acknowledgement passes. Storage's `RandomFaultsTest` cuts at any moment, but in simulation.
