# test-21: a fault run's spare server found its port taken

**Found by** a full build on a busy machine. `PromisesIT` failed with `storage-reserve-3 needs port 27912, which another program is using`.

**Likely cause.** The other program was not identified. But the claim on a cluster's ports ends when `throng up` exits. While that cluster is stopped, another can draw the same ports,
and whichever starts second then fails. The tests stop and start clusters side by side, and so can users.

**Fix.** Ports are given out in turn, by a counter in the file of claims, and not at random. None comes round again before all 12,000 have.

| Option | Why not |
|---|---|
| Tests hold their clusters' claims | Users' clusters would still clash. |
| Remember each cluster's folder | It would have to notice folders that are moved or deleted. |

**Test.** `ReservedPortsTest.aStoppedClustersPortsAreNotSoonGivenToAnother`.
