# feed-48: A batch with a false offset hid the sound ones after it

**Found by** a model tester, who raised a batch's base offset by 65,536 on the broker's disk. Of 1,000 records, 900 were neither read, skipped nor named. So it was in 0.5.0.

**Cause.** No checksum covers that field. Kafka's consumer gives the batch, and drops every later record of the fetch whose offset is lower.

**Fix.** `Quarantine.screen` checks a poll's widest gap in each partition, if it is over 50 offsets. The offset after it is false if it lies beyond the log's end or the fetch's,
or if a record can be read inside the gap. The batch is then [skipped as damage](bug-feed-34-a-damaged-batch-stops-every-partition.md). The tester's run now reads 901 records, and names the other 99.

**Tests.** `SkippingTest.aBatchWithAFalseOffsetCostsOnlyItself` failed first. `theGapsOfACompactedTopicAreNoDamage` guards the ordinary use.

**Cost.** One more fetch for a poll with such a gap, as after an aborted transaction.

## Small errors, and a first batch

An offset that is too low hides its own batch. One that is too high by less than about two batches hides that many records. On a real broker, three such flips lost 101 records.
A leap in a member's first batch was followed too, since the member did not yet know its position.

**Fix.** No partition is read before its position is known. Every gap before a report that can count goes to `Gaps`, which asks the broker in the background.
If the topic's `cleanup.policy` is `delete`, and the partition has no transactional producer, a sound log has no gaps. So the gap is named, and declared as lost.
A fetch that ends with a lowered batch no longer takes the member back.

**Tests.** `aBatchWithALoweredOffsetIsDeclared` and `aFalseOffsetInTheFirstFetchHidesNothing` were marked, and pass. `whicheverBitOfAnOffsetFlipsEachRecordIsReadOnceOrDeclared` has 288 cases.
`RealBrokerIT` has a false offset beside an aborted transaction.

**Cost.** One more Kafka client in each member, and up to three small calls a second on a topic with gaps. A takeover starts one poll later.

**A reset is no damage.** With `auto.offset.reset=latest`, a position that retention had passed looked like a false offset, and a model tester's partition was not read for a carry.
What such a reset passes over is now only declared. `aResetBeyondTheLogsStartIsDeclaredAndStallsNothing` failed first.

**Still open.** On a compacted or transactional topic, or if the broker won't say, Kafka's consumer gives the same records for such damage as for a sound log.
The batches' own headers would show the overlap, but only a second, hand-made fetcher could read them, at every transaction's end. That was not built.
`aLoweredOffsetIsDeclaredOnACompactedTopicToo` is expected to fail.
