# The same tally in Flink, behind Kafka

**The problem.** A team without Throng would put the reports in Kafka and count them in Flink. The goal was four times that rival's phones a core. A first sketch had given 3.1 million with Flink's keyed state, and 5.8 million with hand-built tables, so the goal became 25 million.
That sketch had its own traffic, 4 million phones, and Kafka's cost measured apart.

**What was built.** `rivals/flink` reads the benchmark's rough country from a real broker, through Flink's Kafka connector. It uses Throng's own cells and motion classes. Each measured epoch is checked against a recount that goes phone by phone.
[The comparison](earlier-comparisons.md#what-throng-and-flink-each-do) has the figures, and what each side leaves out.

| Choice | Taken | Why |
|---|---|---|
| Send every phone's key each epoch, or only changes | Changes, in batches of 1,024 | About a fifth of phones change their key in an epoch. |
| How keyed state forgets | One lazy timer a phone | It is Flink's own way. Booking each end ahead, with a time to live, was not built here. |
| Where hand-built tables sit | Behind the source, one for each partition | A phone keeps to one partition, so reports need no shuffle. The sketch shuffled them. |
| Reports in a record | Both 1 and 1,000 | One is how topics usually come. A thousand is what Throng's own library does. |
| Checkpoints | Every 10 s | With fewer, a restart would replay for longer. They are the rival's only second copy. |

Cores used, in three runs each on a quiet machine of 32 cores. The keyed and hand-built jobs ran at the same time, on 10 and 22 of them.

| State | Phones | Reports a record | Flink | Kafka |
|---|---|---|---|---|
| Keyed | 10 million | 1 | 3.06, 2.51, 2.29 | 0.29, 0.23, 0.23 |
| Keyed | 10 million | 1,000 | 2.83, 2.18, 2.81 | 0.24, 0.18, 0.24 |
| Hand-built | 40 million | 1 | 3.72, 2.17, 2.16 | 0.69, 0.51, 0.51 |
| Hand-built | 100 million | 1,000 | 4.60, 3.65, 4.30 | 0.89, 0.61, 0.81 |

The first run of each, and the third of those with 1,000, waited longest for the host's cores.

**The wrong guess.** I expected Kafka to cost about as much as the tally, as in the sketch. It costs a fifth of the hand-built job: a broker handles batches, not records, and at 4 million phones most of its cost is fixed.
So keyed state is about where the sketch had it, but at its best the hand-built rival is 2.6 times as fast, and 4 times with full records.

**What follows.** Four times this rival is 60 million phones a core, or 94 million with full records. The floor for Throng's proxies alone is about 130 million, with two copies, TLS, places and the cloak, none of which the rival has. So 25 million stays the target, and it is not four times the better rival.

**Not tried.** Restoring from a checkpoint: the code is there, and no run kills a task. RocksDB, more than one broker or task manager, and compression.

**Where Throng stands.** At 40 million phones it serves 7.0 to 8.3 million a core, for all of its work. That is about twice the keyed job, and half of the hand-built one.
