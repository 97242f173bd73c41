# ops-70: `gap end-restore` stops at the first dead server

**Found** by a review, as a lead, and shown on 0.7.0 by a tester, which is a model. With storage-1 down, none of the three live servers was told, and all still advised the command.

**Cause.** The first failed call ended the loop.

**Fix.** It tells every server in reach, and then fails with the names of the others.

**Test.** `InterruptedCommandsTest.everyServerInReachIsToldThatARestoreHasEnded`, which failed first.

**Cost.** None.
