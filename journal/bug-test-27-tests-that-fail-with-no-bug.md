# test-27: tests that can fail with no bug

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Open.**

**How it shows.** `PromisesIT` fails on shared cores, and `CallsTest` and `CopyDiskTest` after a stall of a second or two. The record check can raise a false alarm at a tile's edge.
[A stopped cluster holds no claim on its ports](bug-test-21-a-stopped-clusters-ports.md). Why [a ledger's segment was once missing](bug-test-20-a-member-stopped-between-two-segments.md) is only reasoned.

**Test.** None is marked, since these fail only now and then.

**Seen again** while 0.6.0 was made, at a load average of about 140 on 32 cores. `PromisesIT`'s larger night counted two epochs 22 s late, with no fault. Each epoch of 2 s took about 4 s to seal.
