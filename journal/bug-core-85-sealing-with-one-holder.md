# core-85: a stand-in could seal while one proxy alone had a table

**Found** in simulation, with [core-61](bug-core-61-an-epoch-waits-for-a-starved-standby.md), and listed by a model's review of this journal.

**How it showed.** The leader waited for a new standby's tables. A stand-in was cut off from that standby, saw no rebuild, and sealed. A death just afterwards lost 733 of 120,000 phones. That takes more faults than the budget allows.

**Cause.** A stand-in took a silent standby for one that had failed. [Holding it back for every silent standby](bug-core-51-acknowledged-with-one-holder.md) had been tried, but that is often the dead leader.

**Fix.** Heartbeats say how many proxies each one misses. A stand-in holds back for a silent new standby only while some other proxy misses fewer than it does. A dead proxy is missed by all.

**Test.** `SlowTableCopiesTest.norDoesAStandInSealWhileTheyAreInOneSite`, which lost those phones before.

**Cost.** If the leader dies in the very epoch after it became a new standby, a stand-in may wait for one more heartbeat.
