# feed-37: One record that was stamped ahead kept a backlog from being skipped

**Found by** a model tester. One record, stamped 30 minutes ahead, preceded 1.2 million old ones. Counts took 108 s, and not 15.

**Cause.** Kafka's search gives the first record that is stamped at or after a time. That was always the wrong one, behind the reader.

**Fix.** When the answer lies behind the reader, `LogProbe.lastOlder` bisects the rest of the partition, by the majority of 100 records' stamps at each step.

**Test.** `GroupMemberTest.aRecordThatIsStampedAheadDoesNotHideABacklog`.

**Cost.** About 15 small fetches for such a backlog of a million records, during which nothing else is read.
