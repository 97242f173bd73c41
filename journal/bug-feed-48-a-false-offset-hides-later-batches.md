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

## Any topic, in 0.7.0

On a compacted or transactional topic, or if the broker would not say, such damage was still lost without a word. Kafka's consumer gives the same records for it as for a sound log.
The batches' own headers would show the overlap, but only a second, hand-made fetcher could read them.

**Fix.** The broker is asked nothing. Every gap of two or more offsets before a live record is named, and the partition stops vouching for its phones, as after a pause.
A pause makes no phone missing by itself, so an aborted transaction costs nothing while phones keep reporting. `Gaps` and `BrokerWitness` are gone, and so is the need for `DescribeConfigs`.

The first plan took every such gap for a pause. But producers that commit together leave their markers side by side, so a healthy topic might never vouch. Gaps now count once they are over 1% of an epoch's records, as dropped rows do.

**Tests.** `aLoweredOffsetIsDeclaredOnACompactedTopicToo` was marked, and passes. `theMarkersOfCommittedTransactionsAreNoGaps` guards the ordinary use.

**Cost.** A false offset that hides exactly one record is [named only where there are no transactions](bug-feed-59-an-offset-that-is-off-by-one.md). A sound topic with aborted transactions gets 20 notes, and then one every ten minutes.
Gaps are no longer among the records that `feed` says it skipped.
