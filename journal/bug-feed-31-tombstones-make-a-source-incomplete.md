# feed-31: tombstones make a whole source incomplete

**Found by** a tester, a model. A topic of 2,000 phones began to get one record with a null value for each 20 reports. A compacted topic deletes a key with such a *tombstone*.
Counts stayed at 1,996 to 2,022, but were `complete: false` from the next epoch for as long as tombstones came. A watch can't say `below` meanwhile.

**Cause.** `RecordParser` makes a null value an `invalid` row, and `FeedSink` declares it as a report that could not be read. The source then breaks the rule `refused`.

**Fix.** A record with a key and a null value is passed over, and is no row. One with no key can delete nothing, and an empty value is no tombstone, so both are still `invalid`.

**Cost.** A producer that writes tombstones in place of some phones' reports looks like those phones switching off.

**Test.** `RealBrokerIT.tombstonesAreNoRowsAndListedPhonesAreExcluded`.
