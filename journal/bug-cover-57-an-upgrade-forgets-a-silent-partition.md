# cover-57: `upgrade finish` forgets a silent partition

**Found by** a model tester, with a real broker.

**How it showed.** One partition of ten was silent. A carry after `upgrade finish`, 18,000 of 20,000 phones read `complete: true`.

**Cause.** Version 6 adds the log's name to each partition's. The silent one seemed new and empty, and its old name passed for replaced.

**Fix.** A partition keeps its past under the new name (`PartsJudge.renamedOrNew`).

**Test.** `PartitionsTest.aSilentPartitionIsStillMissedWhenItGetsTheNameOfItsLog` failed before.
