# cover-53: a quiet partition excuses a dead one

**Found by** a model tester of [the fix for keyless records](bug-cover-45-healthy-kafka-feeds-read-incomplete.md), which caused it.

**How it shows.** Three producers write records with no key, each to its own partition, for 60,000, 9,000 and 3 phones. The second dies. Its town reads 0 and `complete: true` for 200 s.

**Cause.** `PartsJudge` lets a keyless partition be idle for 20 times the longest wait of any partition, and the third's is long. The town is under 15% of its source, so no fall shows.

**Fix.** A partition whose last five waits are alike, but for one, has a stream or a timer behind it. It goes by its own wait, and has no excuse once more phones than usual run out.
Rows that went to another partition would keep nobody out.
A model tester then showed a producer that flushes every 3 to 8 s. So any partition loses its excuse, while phones run out, once its wait exceeds its longest by more than that exceeds its shortest.
A producer whose waits differ tenfold is still missed late, which `ThinLossesTest` has as expected to fail. The cost is that a healthy keyless topic may read `false` while a crowd switches off.

**What lost.** The median partition's wait made a healthy topic of 24 partitions read `false`.
Twenty times the partition's own longest wait would be passed by chance about once in 50,000 waits, which is daily on such a topic. That figure is calculated.

**Tests.** `OldLossesTest.aKeylessPartitionThatDiesBesideAQuietOneIsMissed` and `PartitionsTest.asIsOneThatHadThemInBatches`. Both failed before.
