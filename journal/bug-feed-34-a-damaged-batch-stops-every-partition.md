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
So a partition that gave nothing was searched like a backlog, once its next record had waited 10 s longer than it could count.

**Tests.** `RealBrokerIT.aDamagedBatchCostsNoOtherPartitionAndNothingThatFollows`, and the three of damage in `GroupMemberTest`.

**Cost.** One more consumer in each member, which connects only when it is needed. Damage to a batch's header also costs the batches up to the broker's next index entry, which it can't find.

## A missing codec was taken for damage

A model tester gave one of two members no usable temporary folder, so zstd could not be loaded. It skipped and committed every record as damaged, and 10,000 phones read 4,966.
Kafka wraps that `LinkageError` in the same exception as bad bytes. A failure with any `Error` among its causes, or with a broker's unexpected error code, now ends the member, and the others take over.
`SkippingTest.whatOnlyThisMemberCannotReadIsLeftToOthers` failed first.

## A false length still stopped every partition

The same tester raised a batch's length by 1 MiB. The broker then finds no batch until its index's next entry, and answers with nothing.
The probe took that for a slow broker, so each poll failed, rewound every partition and searched again. Only the end of the carry freed it.

`Quarantine` now pauses the one partition, and its `DamageSearch` goes on in turns of 100 ms while the others are read. The probe tells empty answers from none by the consumer's count of fetches.
A change of leader and a quota give empty answers too. So an offset is lost only if it is withheld again after a later one was read, and nothing is concluded under a quota.
A partition that gives nothing is searched after 5 to 10 s. If no search ends, it is still moved past what is too old to count.

Taking a timeout for damage was rejected: a slow disk would then cost sound records.
The probe now has the member's isolation level, so that both meet the same batches.

`SkippingTest.offsetsThatTheBrokerCannotFindAreSkippedAndNamedWhileTheRestCanCount` and `aSearchThatTimesOutHoldsUpNoOtherPartitionAndEnds` failed first.
In the tester's run, 6,000 phones read 2,418 before and 5,981 after, and 99 offsets were named.

**Cost.** While a broker is down, its partitions' searches hold the others up for 1 s in every 5. [A false offset](bug-feed-48-a-false-offset-hides-later-batches.md) has its own entry.
