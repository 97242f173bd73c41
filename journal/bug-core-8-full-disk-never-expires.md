# core-8: a server whose history filled its disk never expired any of it

**Found by** the `storage` tester, a model.

**How it showed.** After the disk filled, the retention was shortened and time went on. The other servers deleted every expired hour. This one kept 39, with no byte free, also after a restart.

**Cause.** The expiry mark came from the newest manifest on the disk, which a full disk never takes. And a restarted server expired nothing until it had caught up, which also needs a write.

**Fix.** A manifest's mark counts as soon as its signature is checked and it fits the chain, written or not. A server whose disk has failed expires without waiting to catch up.
The hour of its own newest manifest always stays, so that it can still tell which history it holds.

**Test.** `FullDiskTest`, with and without a restart.

**What is left.** The mark comes with published manifests. If so many disks are full that no epoch can be published, it stands still, and the operator must make room.
`FullDiskTest.soDoServersThatAreAllFull` shows it, and is expected to fail. No fix was built. The mark could travel apart from the manifests, but gateways and repair go by the newest published one,
so they would take the deleted hours for lost until publishing had caught up. They would all have to learn the new mark too.

**Cost.** None.
