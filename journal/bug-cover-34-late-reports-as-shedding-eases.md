# cover-34: `coverage` was too high as shedding eased, if reports came late

**Found by** `chaos --seed 11 --once-each --faults overload,closed-feed` on a busy machine: 0.625 for a true 0.588, in one epoch. The share had dipped from 0.55 to 0.41, and then rose to 0.77.

**Cause.** A phone that is shed leaves the tables. Its reports from before that are then refused, since it may have had a newer one. The estimate of the phones that are not back yet
left out every phone with a new report, as one that is counted on either side. That is not so of a late report. With all reports 15 s late, a brief overload read 0.9999 for 0.79 (`LocalSurgeTest.orAllReportsComeLate`).

Our first guess was that a feed had followed a lower share than the one that was decided. The record's verdicts ruled that out: 77% of the punctual rows were taken, and 62% of the late ones.

| Option | |
|---|---|
| Count the refused rows | They are not phones: a phone may have several, or a later one that is taken. Not built. |
| Take only a report of this very epoch for new | Right, but a lagging feed's phones are then all in the sample, whose error grows with it. Not built. |
| **Take only a report from after the last drop for new** | The same, but only for as long as the lag. |

**Cost.** In that time the sample's error can be too large for a number. With 16,000 phones, half of them shed and all 12 s late, one epoch is `null`.

**The same refusals hid from `status`.** In `chaos --seed 42006`, a backlog was shed after every proxy had restarted. `status --check` passed as soon as all phones were admitted,
and two epochs later 0.6% of the reports were still `overloaded`. A proxy now has a problem for as long as it refuses more than the 0.5% that the promise allows.
