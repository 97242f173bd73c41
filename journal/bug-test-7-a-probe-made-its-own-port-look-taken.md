# test-7: a probe made its own port look taken

**Found by** CI, once, in `PromisesIT.otherHistoriesLostFilesClockJumpsAndFaultsInTurnBreakNoPromise`.

**How it showed.** A cluster could not be created: "proxy-2 needs port 23476, which another program is using", just after that port had been found free and reserved.

**Cause.** A port was probed by listening on it. A process that another thread starts inherits every open socket until it has closed them, so the probe lived on for a moment,
and the next probe of that port failed. That case creates one cluster while it starts another's nodes. In a small program that does only this, 23,206 of 108,658 probes failed.
Another program on the machine might also have taken the port in that one run; nothing recorded who had it.

**Fix.** The one probe, `ReservedPorts.isFree`, binds without listening. On Linux such sockets don't exclude each other, and a real server still excludes them. None of 118,005 probes failed.

**Test.** `ReservedPortsTest.aPortStaysFreeWhileAnotherThreadStartsProcesses`.

**Cost.** None.
