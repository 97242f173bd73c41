# feed-37: One record that was stamped ahead kept a backlog from being skipped

**Found by** a model tester. One record, stamped 30 minutes ahead, preceded 1.2 million old ones. Counts took 108 s, and not 15.

**Cause.** Kafka's search gives the first record that is stamped at or after a time. That was always the wrong one, behind the reader.

**The first fix lost live records.** It bisected the rest of the partition by the majority of 100 stamps, and so dropped every minority.
Another model tester flushed 2 million old records while 9,000 phones reported, and they read 1,938.

**Fix.** Stamps come in any order, so nothing is skipped on a sample.

- When Kafka's answer is of no use, `LogProbe.firstStamped` looks at every stamp from the reader on, in turns of 100 ms, and parses nothing.
- If that soon meets a new one, the member reads the next 100,000 records as usual. It used to pause for a search after every fetch.
- `Partition.expiredUpTo` knows where the log ended a carry and two epochs ago. All before that is skipped unseen, which bounds the delay from a backlog of any length.

The 9,000 phones now read 9,000. Of the first tester's backlog, 1,144,001 records were skipped, and counts came after 28 s on a heavily loaded machine.

**Tests.** `GroupMemberTest.aRecordThatIsStampedAheadDoesNotHideABacklog`, and `SkippingTest.liveRecordsAmongAFlushOfOldOnesAreAllRead`, which fails with the bisection.

**Cost.** Such a backlog is fetched whole, for up to a carry and two epochs, where the bisection took about 15 fetches.
