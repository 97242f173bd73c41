# core-44: a replay judged its last rows by the carry that it began with

**Found by** reading, by a model. It was not shown on real processes.

**How it showed.** `set carry=2m` comes into force at the next hour, which a replay then passes. Its last rows were too thin for time to follow, and had k phones within 2 minutes but not within 30 s.
They were `sparse`, so `feed` exited with 0, though they could have counted with `--to`. No count was wrong.

**Cause.** `Replay` read the carry once. Its other use, to refuse rows before time first moves, was right: [the oldest time that stands never moves back](bug-core-40-a-raised-carry-revives-older-reports.md).

**Fix.** It asks the feed each time. A feed runs at most four epochs ahead of the cluster, so just after the hour that may still be the old carry.

**Test.** `ReplayEndingTest.rowsThatAreLeftAreJudgedByTheCarryThatTheRecordingHasReached`.

**Cost.** None.
