# est-67: some kinds of range hold under nine times in ten

**Open.** Found by a model that read the documents' own figures, and by the study for [est-63](bug-est-63-a-walking-crowd-spills.md).

**How it shows.**

- The ground around a venue where thousands drive every way holds 83% of the time, and 78% in the worst city.
- A model tester drew squares of 1 km that began 15 m from a line of people, among 1,500 phones a km². The range missed beside 12 of 12 motorways and 6 of 12 standing queues, and in none of 24 with no line. One of 1,499 read 1,990 (1,768 to 2,315).
- Visits to 250 m squares held 80% under estimator 1, whose errors for entries estimator 2 keeps.
- On real series, a blank place that fills holds as little as 65%, and an undeclared match 71% an hour ahead.
- One named place of 58 held under 70%, and one circle's forecast 56%. Neither was measured again.
- The range stops at twice an area's share of the phones with no position.

**Cause.** Riders are pooled by heading, and each pool passes its leftover up to the whole tile. A tile has no neighbours that storage could compare it with, so that spill is unseen. This is reasoned.
Beside a line, `Spill.mayBeOutside` also asks for more contrast the broader the area is. This was read in the code, and not traced.
Stored regions don't show where roads run, and no past shows an undeclared match.

**Tried.** Larger gains and lower powers for the inner spill made ordinary squares wider faster than they mended this. Nothing was tried for the other kinds.

**Tests.** `CrowdTrialTest.soItDoesAroundRiders` and `soItDoesBesideAMotorway`, marked as expected to fail.
