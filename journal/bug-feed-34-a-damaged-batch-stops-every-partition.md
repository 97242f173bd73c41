# feed-34: One damaged batch stopped every partition

**Found by** a model tester, who flipped one bit on a broker's disk. The member exited at every restart, and nothing was counted.

**Cause.** Kafka's consumer fails every poll until it is moved past the batch. `KafkaFeed` took any failure of a poll for fatal.

**Fix.** On a failure that may be damage, `LogProbe` reads each partition at its position, with a second consumer, and finds the first offset that can be read.
The member skips to it, names the offsets, and declares them as lost. If no partition is damaged, the failure is thrown as before.

| Option | Why not |
|---|---|
| Take the partition from the message | A bad length names none. The text now only orders the search. |
| Step one offset on at each failure | A batch may hold thousands of records, and each step is a fetch. |
| `check.crcs=false` | A flipped bit in a coordinate would be counted. |

**The first attempt missed a kind.** For a bad magic byte, a real broker answers `UNKNOWN_SERVER_ERROR`, which the consumer retries for ever without failing.
So a partition that gives nothing is searched like a backlog, once its next record has waited 10 s longer than it could count.

**Tests.** `RealBrokerIT.aDamagedBatchCostsNoOtherPartitionAndNothingThatFollows`, and the three of damage in `GroupMemberTest`.

**Cost.** One more consumer in each member, which connects only when it is needed. Damage to a batch's header also costs the batches up to the broker's next index entry, which it can't find.
Damage that raises no failure stalls its partition for 35 to 45 s at the default carry.

**Not tried.** A flipped bit in a batch's base offset, which no checksum covers.
