# core-29: "All is well" with a slow disk on a follower or a storage server

**Found by** the `record3` tester, a model.

**How it showed.** A follower's syncs took 1 s, and `status --check` passed. The leader was then killed, and none was elected until the disk was mended: 44.3 s to count. With a storage server's syncs at 1.5 s and another server killed, nothing was published.

**Cause.** A majority goes on without the slow node, and nothing measured it. A storage server reported only a single write of over 10 s.

**Fix.** A node reports a problem once three synced writes in a row have taken over 0.4 s (`SlowWrites`). A storage server times its own writes, and follows a slow one with trial writes, so the problem also ends in an idle cluster.
A proxy can't time Ratis's syncs, so it syncs one byte every 2 s (`DiskProbe`). Either node stays ready, and is still used.

**Tests.** `SlowDiskTest` of storage, and `DiskProbeTest`.

**Cost.** One sync every 2 s on each proxy, of `data/probe`. A slow disk and a dead node together are still two faults, and may stop the counting.
