# core-35: listeners' disks could make the leader's look slow

**Found by** a model that read the fix of [core-17](bug-core-17-a-slow-disk-on-the-leader.md). It was not shown on real processes.

**Cause.** A leader hands over once a majority has synced an entry that it has not. Listeners were counted towards that majority. With two quick ones and slow disks on the voters, each leader in turn would hand over.

**Fix.** Only voters count.

**Test.** `SlowDiskTest.listenersWithQuickDisksDoNotMakeALeaderSlow`.

**Cost.** None is expected, and none was measured.
