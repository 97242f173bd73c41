# feed-44: a topic that is deleted and made again is no longer read

**Found by** a model tester, on release 0.5.0.

**How it showed.** The broker had been restarted once. The topic was deleted, and made again 6 or 20 s later. Every epoch was then a gap, even with a new member, and `/healthz` said 200.

**Cause.** Kafka deletes a group's offsets with the topic. `GroupMember` commits the old ones again, with the old topic's leader epoch. The consumer then seems to ignore the new topic's metadata, whose leader epoch is lower.

**Fix.** Offsets are committed with no leader epoch, and a member drops those that it had for a partition when it is given that partition anew. A stale offset that still gets through lies beyond the new log's end, so the consumer starts from its beginning.

Committing the topic's id with each offset was weighed. It needs an admin client, and the consumer takes in a committed leader epoch before the member could look at the id.

**Tests.** `GroupFaultsTest.aRecreatedTopicGetsNoOffsetOfTheOldOne` and `noLeaderEpochIsCommitted`. On a real broker, the tester's 10,000 phones read 10,000 a minute later, and again with a new member.

**Cost.** A new member can't see that an unclean leader election has cut the log since the last commit. If the log has already grown past that offset, the records between are not read.
A group that 0.5.0 has already stalled needs its offsets deleted, or a new `group.id`.
