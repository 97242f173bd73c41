# feed-44: a topic that is deleted and made again is no longer read

**Found by** a model tester, on release 0.5.0.

**How it showed.** The broker had been restarted once. The topic was deleted, and made again 6 or 20 s later. Every epoch was then a gap, even with a new member, and `/healthz` said 200.

**Cause.** Kafka deletes a group's offsets with the topic. `GroupMember` commits the old ones again, with the old topic's leader epoch. The consumer then seems to ignore the new topic's metadata, whose leader epoch is lower.

**Fix.** Offsets are committed with no leader epoch, and a member drops those that it had for a partition when it is given that partition anew. A stale offset that still gets through lies beyond the new log's end, so the consumer starts from its beginning.

Committing the topic's id with each offset was weighed. It needs an admin client, and the consumer takes in a committed leader epoch before the member could look at the id.

**Tests.** `GroupFaultsTest.aRecreatedTopicGetsNoOffsetOfTheOldOne` and `noLeaderEpochIsCommitted`. On a real broker, the tester's 10,000 phones read 10,000 a minute later, and again with a new member.

**Cost.** A group that 0.5.0 has already stalled needs its offsets deleted, or a new `group.id`.

## A new topic that has passed the old position

Another model tester made a young topic again at once, and sent a burst. The new log passed the old position before the consumer noticed, so 9,000 phones read 6,392, with `complete: true`.

`TopicWatch` now asks for the topic's id each second, and a member that sees a new one reads its partitions from their start. Records that it had read meanwhile are `duplicate`.
`SkippingTest.aNewTopicThatHasAlreadyPassedTheOldOnesPositionIsReadFromItsStart` failed first.

## A log that lost its tail

The first fix caused this. With no leader epoch in its commit, a member could not see that the log had been cut. The same tester cut 200 kB from a killed broker's segment, and 4,600 phones read 3,478, with `complete: true`.

Each commit now names the last record that was read, by its offset and timestamp (`Bookmarks`). The next reader starts at that record. If it is another, the partition is read from its start, and what is too old is skipped and declared.
Seeking with the leader epoch, once the topic's id matches, would bring the stall back whenever that id is a second old; that is reasoned, not run.

`SkippingTest.whatWasReadIsReadAgainOnlyIfTheLogWasCutAndHasGrownBack` failed first. A takeover costs two more calls to Kafka. If they take over a second, the check is left out.

**A lead.** With `group.protocol=consumer`, `auto.offset.reset=latest` and a cut tail, a model tester saw over 1,000 records go unread and undeclared. That was before resets were declared, and was not run again.
