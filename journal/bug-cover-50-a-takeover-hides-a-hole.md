# cover-50: a takeover hides a hole

**Found by** a model tester, with a real broker.

**How it showed.** A producer and the member stopped together for 10 s, on a topic of 128 partitions. 12,000 phones then read 7,200, and `complete: true`.

**Cause.** Rows come out of order, so a run's first 50 of a part were not checked for holes. The rows that were read again and those after the hole were all among them.

**Fix.** For a partition that a feed takes over, those rows are sorted by time, and their longest gap is the hole. The oldest few are left out, since they may be stragglers.

**Test.** `PartitionsTest.aHoleAmongTheFirstRowsOfATakeoverIsSeen`.

**Cost.** None was measured. A partition in which under five rows are read again can still hide its hole.
