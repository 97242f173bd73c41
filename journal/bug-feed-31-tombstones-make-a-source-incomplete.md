# feed-31: tombstones make a whole source incomplete

**Found by** a tester, a model. A topic of 2,000 phones began to get one record with a null value for each 20 reports. A compacted topic deletes a key with such a *tombstone*.
Counts stayed at 1,996 to 2,022, but were `complete: false` from the next epoch for as long as tombstones came. A watch can't say `below` meanwhile.

**Cause.** `RecordParser` makes a null value an `invalid` row, and `FeedSink` declares it as a report that could not be read. The source then breaks the rule `refused`.

**A fix to try.** A tombstone holds no report, so don't declare it. Against that, a producer whose serializer fails may write nulls too.

It has no test yet.
