# cover-40: two Kafka clusters share a topic's name

**Found by** a model tester, with two real brokers.

**How it showed.** Each town's feed read a topic `locations` of its own Kafka. One was killed. Its 9,000 phones read 0, and `complete: true`.

**Cause.** A part was named by its source and its partition's number, so each feed's rows stood for the other's.

**Fix.** A feed names its log by the Kafka cluster's id and the topic, and that is in the part's id. The tester's run now reads `false`.
Putting the id into the source's default name lost: it would rename every source and consumer group.
A source that moves to another log drops the old parts by the rule of [cover-37](bug-cover-37-a-dead-feed-is-taken-for-replaced.md).

**Test.** `PartitionsTest`.

**Cost.** It needs cluster version 6, and upgraded feeds.
