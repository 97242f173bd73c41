# core-76: after a site's loss, phones at rest were shed with room to spare

**Found by** [a run of 500 million network phones](where-the-time-goes.md) on 15 proxies, once. After a site's second loss a proxy's tables reached their limit, and the count fell by 13%.

**Cause.** The limit allowed every phone an undo log, which was over half of its 168 bytes. A network's phones are mostly at rest and silent, and take none. So they were shed when the tables filled a third of [the account](one-account-of-memory.md).
We did not find out why the first loss fitted and the second did not.

**Fix.** [The limit follows what scans have lately taken](most-of-the-machine.md#what-a-scan-is-allowed). A proxy of 32 GB carries up to 140 million such phones, where it carried 60. That was not run at the size that showed the bug.

**Cost.** If such phones all move or report at once, that epoch's tally may not fit. It is then made again with half of them.

**Test.** `OutOfRoomTest.phonesAtRestAreNotShedWhileTheyFit`, and `ScanCostsTest`.
