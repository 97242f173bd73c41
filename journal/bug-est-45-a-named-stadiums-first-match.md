# est-45: the forecast of a first match got worse at a named stadium

**Found by** the study of named places, run by a model after the two forecasters had become one.

**How it shows.** With no earlier day, as the simulated stadium fills and empties, the error is 0.35 / 0.44 of that of the same as now, 5 / 15 minutes ahead. Release 0.4.0 had 0.17 / 0.29, on other seeds.
The range is 90% / 142% wide, against 54% / 93%, and still holds 90 to 100% of the time. All four cohorts are worse.

Two more rows of the study of areas are weak on a first day. Around Halvern's filling stadium the range held 81% of 72 answers, and inside Port Ansel's 70% of 37, five minutes ahead.
On a real cluster, a heat map's cell at the gates read 481 for a true 51, inside a stadium that was forecast at 0. Its range held.

**Likely cause, from reading.** `Momentum` has the weights of the old forecast for areas. They carry on only three quarters of a fall, and leave the rest to vectors, which that study lacks.
The old forecast for places also followed a fall after one minute, where this needs most of five. Neither was tested.

**What to try.** Follow the last minute's change where it stands clear of `Today.jitter`, and carry a fall on in full where vectors say nothing. Check both on the real series' first days, which a quicker trend made worse than the same as now.
It has no test yet.
