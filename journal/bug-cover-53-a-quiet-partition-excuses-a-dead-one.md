# cover-53: a quiet partition excuses a dead one

**Found by** a model tester of [the fix for keyless records](bug-cover-45-healthy-kafka-feeds-read-incomplete.md), which caused it. **Open.**

**How it shows.** Three producers write records with no key, each to its own partition, for 60,000, 9,000 and 3 phones. The second dies. Its town reads 0 and `complete: true` for 200 s.

**Cause.** `PartsJudge` lets a keyless partition be idle for 20 times the longest wait of any partition, and the third's is long. The town is under 15% of its source, so no fall shows.

**What failed.** Going by the median partition's wait mends this case. But a healthy topic whose producer fills one of 24 partitions at a time then reads `false`.
A draft that goes by the partition's own longest wait, once it has five samples, passed both cases. It was not run on a cluster or kept, and may make a very slow topic read `false`.

**Test.** `OldLossesTest.aKeylessPartitionThatDiesBesideAQuietOneIsMissed`, marked.
