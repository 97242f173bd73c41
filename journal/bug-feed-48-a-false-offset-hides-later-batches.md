# feed-48: A batch with a false offset hid the sound ones after it

**Found by** a model tester, who raised a batch's base offset by 65,536 on the broker's disk. Of 1,000 records, 900 were neither read, skipped nor named. So it was in 0.5.0.

**Cause.** No checksum covers that field. Kafka's consumer gives the batch, and drops every later record of the fetch whose offset is lower.

**Fix.** `Quarantine.screen` checks a poll's widest gap in each partition, if it is over 50 offsets. The offset after it is false if it lies beyond the log's end or the fetch's,
or if a record can be read inside the gap. The batch is then [skipped as damage](bug-feed-34-a-damaged-batch-stops-every-partition.md). The tester's run now reads 901 records, and names the other 99.

**Tests.** `SkippingTest.aBatchWithAFalseOffsetCostsOnlyItself` failed first. `theGapsOfACompactedTopicAreNoDamage` guards the ordinary use.

**Cost.** One more fetch for a poll with such a gap, as after an aborted transaction.

**What can't be seen.** An offset that is too low hides its own batch. One that is too high by less than about two batches hides that many records.
The consumer then gives just what it gives for a compacted topic or an aborted transaction, at any offset that is asked for. Declaring every gap as lost would make such topics incomplete for good.
Nor is a leap seen in a member's very first batch, if the fetch ends there and the false offset is inside the log.
