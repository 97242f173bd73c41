# core-85: a stand-in can seal while one proxy alone has a table

**Found** in simulation, with [core-61](bug-core-61-an-epoch-waits-for-a-starved-standby.md), and listed by a model's review of this journal.
A stand-in that can't hear a rebuilding standby seals without waiting. A death just afterwards lost a shard's phones. That takes more faults than the budget allows.

**Open.** No fix was tried, and no marked test shows it.
