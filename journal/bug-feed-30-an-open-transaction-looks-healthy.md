# feed-30: a partition that an open transaction blocks looks healthy

**Found by** a tester, a model. A second producer wrote one record in a transaction, and did not end it. The first went on with 200 records a second.
The town's count fell to 0, rightly with `complete: false`. After 70 s, with about 14,000 records unread, `/healthz` gave 200, `lag_records: 0` and no problems.
The only advice was to start the feed again or retire the source.

**Cause.** `TopicWatch` asks for end offsets under `read_committed`, so it gets the last stable offset, where the member already stands.

**A fix to try.** Ask under `read_uncommitted` too, count the lag from that, and name the open transaction as the problem.
Kafka ends such a transaction after its producer's `transaction.timeout.ms`, which was 5 minutes here.

It has no test yet.
