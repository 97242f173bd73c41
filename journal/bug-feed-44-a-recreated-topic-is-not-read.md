# feed-44: a topic that is deleted and made again is no longer read

**Found by** a model tester, on release 0.5.0.

**How it showed.** The broker had been restarted once. The topic was deleted, and made again 6 or 20 s later. Every epoch was then a gap, even with a new member, and `/healthz` said 200.

**Cause.** Kafka deletes a group's offsets with the topic. `GroupMember` commits the old ones again, with the old topic's leader epoch. The consumer then seems to ignore the new topic's metadata, whose leader epoch is lower.

**It is open.** Offsets should belong to a topic's id, and not to its name.

**Test.** `GroupFaultsTest.aRecreatedTopicGetsNoOffsetOfTheOldOne` is expected to fail. It shows the stale commit on Kafka's mock consumer. The stall that follows takes a real broker.
