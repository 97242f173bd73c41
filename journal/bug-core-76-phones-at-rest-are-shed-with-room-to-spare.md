# core-76: after a site's loss, phones at rest are shed with room to spare

**Open.**

**Found by** [a run of 500 million network phones](where-the-time-goes.md) on 15 proxies, once. After a site's second loss a proxy's tables reached their limit, and the count fell by 13%.

**Cause.** The limit allows every phone an undo log, which is over half of its 168 bytes. A network's phones are mostly at rest and silent, and take none. So they are shed when the tables fill a third of [the account](one-account-of-memory.md).
We did not find out why the first loss fitted and the second did not.

**What has changed.** The count no longer stays short for a carry, since [shed phones are kept](bug-core-80-a-restart-drops-carried-phones.md) while the tables have room. That was not run at this size.

**What is left to try.** Take the limit from what scans have lately needed. That is now safe, since a tally that does not fit is shed.

**Test.** `OutOfRoomTest.phonesAtRestAreNotShedWhileTheyFit`, marked.
