# feed-48: A batch with a false offset hid the sound ones after it

**Found by** a model tester, who raised a batch's base offset by 65,536 on the broker's disk. Of 1,000 records, 900 were neither read, skipped nor named. So it was in 0.5.0.

**Cause.** No checksum covers that field. Kafka's consumer gives the batch, and drops every later record of the fetch whose offset is lower.

**Fix.** `Quarantine.screen` checks a poll's widest gap in each partition, if it is over 50 offsets. The offset after it is false if it lies beyond the log's end or the fetch's,
or if a record can be read inside the gap. The batch is then [skipped as damage](bug-feed-34-a-damaged-batch-stops-every-partition.md). The tester's run now reads 901 records, and names the other 99.

**Tests.** `SkippingTest.aBatchWithAFalseOffsetCostsOnlyItself` failed first. `theGapsOfACompactedTopicAreNoDamage` guards the ordinary use.

**Cost.** One more fetch for a poll with such a gap, as after an aborted transaction.

**Still open.** `SkippingTest` has a marked test for each.

- An offset that is too low hides its own batch. One that is too high by less than about two batches hides that many records. On a real broker, three such flips lost 101 records.
  A compacted topic or an aborted transaction leaves the same gap, so declaring every gap would make those topics incomplete for good.
  Not tried: reading `cleanup.policy`, which needs more than `Read` on the topic, and looking for aborted records with a second probe.
- A leap in a member's first batch is followed, if the fetch ends there and the false offset is inside the log. The member does not yet know its position. Not tried: asking for the committed offset first.
