# cover-129: a topic with several transactional producers is never complete

**Found by** a tester, a model, on a real broker. **Fixed.**

**How it showed.** Four producers commit every 100 ms, and abort nothing. All 10,000 phones were counted, and the source was `settling` for all three minutes.

**Cause.** [A gap of two offsets or more counted as lost records.](bug-feed-48-a-false-offset-hides-later-batches.md) Producers that commit together leave their markers side by side, and each such loss began the wait anew.

**Fix.** Kafka's consumer gives neither markers nor producers' ids, so `CommitMarkers` goes by two facts. Each marker follows a record of its own, and gaps of markers keep coming.
A gap passes if the records before it account for it, and it is at most twice the usual length and one more. The usual length at most doubles with each gap, so a lone gap teaches next to nothing. It is forgotten after 10,000 records with none.
A member learns it from all its partitions, and keeps it through a rebalance.

| Option | Why not |
|---|---|
| A higher fixed limit | A batch with a false offset hides as few records on a topic with no transactions. |
| Fetch each gap again with `read_uncommitted` | That skips markers too. |

**Tests.** `SkippingTest.norAreThoseOfSeveralProducers`, and `butALoweredOffsetAmongThemIs`.

**Cost.** A new member names its first few gaps: five for 30 producers in step. Among transactions, a false offset that hides no more than twice their markers is not named. Nor is light, steady compaction of live records.
