# feed-30: a partition that an open transaction blocks looks healthy

**Found by** a tester, a model. A second producer wrote one record in a transaction, and did not end it. The first went on with 200 records a second.
The town's count fell to 0, rightly with `complete: false`. After 70 s, with about 14,000 records unread, `/healthz` gave 200, `lag_records: 0` and no problems.
The only advice was to start the feed again or retire the source.

**Cause.** `TopicWatch` asks for end offsets under `read_committed`, so it gets the last stable offset, where the member already stands.

**Fix.** A second consumer asks under `read_uncommitted`, and the lag is counted from that. A member that has waited 15 s at the last stable offset names the open transaction.
Skipping still goes by the stable offset, or it would pass over the fresh records behind the transaction.

**Cost.** One more connection to each broker, and one more call a second.

**Tests.** `GroupMemberTest.recordsBehindAnOpenTransactionAreLag`, and `RealBrokerIT.anOpenTransactionIsNamed`.
