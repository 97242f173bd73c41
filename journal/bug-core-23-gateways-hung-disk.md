# core-23: a gateway whose disk hangs never answers about old hours

**Open. No fix has been tried.** Found by the `operator1` tester, a model.

**How it shows.** Reads of the gateway's copies hang, and storage is well. 10 of 10 counts get no answer in 15 s, and `status` is healthy. If the reads fail, all are answered.

**Cause.** `HistoryReader` counts in a copy with no deadline, and the gateway's status knows only of failed writes to its audit log.

**A fix to try.** A deadline alone is not enough: each hung read keeps one of the node's few workers, and the partner's turn. The copies need a thread of their own. While a read on it is overdue,
the gateway should count on storage, and report its disk.

**Test.** `SegmentsTest.aCopyWhoseReadHangsIsCountedByStorage`, expected to fail.
