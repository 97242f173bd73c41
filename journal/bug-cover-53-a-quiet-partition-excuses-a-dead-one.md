# cover-53: a quiet partition excuses a dead one

**Found by** a model tester of [the fix for keyless records](bug-cover-45-healthy-kafka-feeds-read-incomplete.md), which caused it.

**How it shows.** Three producers write records with no key, each to its own partition, for 60,000, 9,000 and 3 phones. The second dies. Its town reads 0 and `complete: true` for 200 s.

**Cause.** `PartsJudge` lets a keyless partition be idle for 20 times the longest wait of any partition, and the third's is long. The town is under 15% of its source, so no fall shows.

**Fix.** A partition whose last five waits are alike, but for one, has a stream or a timer behind it. It goes by its own wait, and has no excuse once more phones than usual run out.
Rows that went to another partition would keep nobody out.
A model tester then showed a producer that flushes every 3 to 8 s. So any partition loses its excuse, while phones run out, once its wait is over twice the longest of the partitions with a tenth of its rows or more.

Each rule below was run on two kinds of simulated topic. The healthy ones had 3 to 24 partitions that took turns by chance, and 5% of their phones switched off every 150 s.
In the others, a producer with waits of 0.5 to 18 s died, in half of the runs beside a quiet one.

| The excuse ends at | Healthy epochs that read `false`, of 975 | Short epochs that read `true`, of 107 |
|---|---|---|
| Its longest wait, times its longest over its shortest, which was the first rule | 57 | 77 |
| That, or twice the longest wait of the partitions like it | 63 | 13 |
| **The latter alone** | 9 | 13 |

Twice its own longest wait lost on other seeds: 147 healthy epochs read `false`, against 60.

**What lost before.** The median partition's wait made a healthy topic of 24 partitions read `false`.
Twenty times the partition's own longest wait would be passed by chance about once in 50,000 waits, which is daily on such a topic. That figure is calculated.

**Still open.** Phones that run out before twice that wait has passed are not missed yet. `ThinLossesTest.andAsSoonAsItsPhonesRunOut` was expected to fail.
A shorter limit makes healthy topics read `false`, and those of three partitions already can while a crowd switches off.

**Tests.** `OldLossesTest.aKeylessPartitionThatDiesBesideAQuietOneIsMissed`, `PartitionsTest.asIsOneThatHadThemInBatches` and `ThinLossesTest.aKeylessPartitionWithUnevenWaitsIsMissed`.
`PartitionsTest.recordsWithNoKeyMayFillOnePartitionAtATime` holds the other half. All four failed before.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. A keyless partition whose phones are its own vouches only up to its own rows. One that shares them goes by its source's.
