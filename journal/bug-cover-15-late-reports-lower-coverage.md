# cover-15: late reports lower coverage with nobody missing

**Open.** The counts are right, but `coverage` is too low, and CAMARA may give no answer.

**Found by** the `core4` tester, a model, in the fix of [cover-2](bug-cover-2-a-lagging-feed-reads-empty.md). 1.5% of phones switch off in each epoch.

| Input | Coverage, for a true 1 |
|---|---|
| A feed is handed its last 90 s again | About 0.9, for a carry |
| A feed is a steady 22 s behind, and refuses nothing | 0.98 |

**Cause.** A late report is taken to show that its phone is on now. It only shows that the phone was on then, and the tables have forgotten those that have switched off since.

**Why the fix of cover-2 stays.** Without it a lag leaves counts short at coverage 1, which nobody can see.

**Not tried yet.** A notice could carry its report's time, and the tables could keep a silent phone's last time for five minutes, which costs memory. The steady lag needs each phone's time between reports.

**Tests.** `RefusedReportsCoverageTest.reportsThatAreSentAgainLowerNothing` and `aLagThatKeepsNobodyOutLowersNothing`, which are expected to fail.
