# core-23: a gateway whose disk hung never answered about old hours

**Found by** the `operator1` tester, a model.

**How it showed.** Reads of the gateway's copies hung, and storage was well. 10 of 10 counts got no answer in 15 s, and `status` was healthy. If the reads failed, all were answered.

**Cause.** `HistoryReader` counted in a copy with no deadline. Each hung read also kept one of the node's eight workers, and the partner's turn.

**Fix.** All work on the copies goes through `CopyDisk`, which uses three workers at most. Once any of it has taken 2 s, every question that waits for the disk goes to storage and gives up its turn, and so do new ones until that work ends.
A read adds to counts of its own, so one that ends late changes no answer. The gateway's status names the disk.

**Tests.** `SegmentsTest.aCopyWhoseReadHangsIsCountedByStorage` and `CopyDiskTest`.

**Cost.** Three questions at once can read copies, where six could. A disk that is slow but takes under 2 s for a question is still used.
