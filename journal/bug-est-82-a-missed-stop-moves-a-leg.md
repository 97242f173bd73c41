# est-82: a missed last stop gives its leg to the stop before

**Partly fixed** from cluster version 8. **Found by** [the study of short visits](bug-est-74-short-visits-between-reports.md#what-is-left), where one pair read 1.6 times its true legs.

**Cause.** Only reports prove a visit. If the last stop's is not proved, the last proved one takes its legs. So it is with the first.

**The fix.** A [trail](flows-trails.md) keeps a visit that was not proved, if a `min_stay` passed between the first report inside and the first outside. If that is a trip's first or last, the legs that depend on it are dropped.
The gateway's correction already makes up for legs that are missed. `FlowSweepTest.aLastStopThatMayHaveBeenAVisitGivesItsLegToNoOther` shows it.

Each column is one run of `FlowStudy halvern/60000/9201/gps/60/17/1`, changed to have no holdback and a k of 2. *Surplus* is the sum of what each pair has over its true legs, which is the least that was misplaced.

| | 0.7.0 | Trails | And this fix |
|---|---|---|---|
| To places, of 4,014: counted; surplus | 3,272; 35 | 3,277; 36 | 3,208; **15** |
| Between places, of 1,939 | 1,476; 18 | 1,476; 18 | 1,419; **5** |
| Their estimates over the truth | 100.3; 102.8% | 100.3; 102.6% | 98.3; 99.5% |
| Their ranges hold | 89.1; 96.8% | 89.1; 96.8% | 89.1; 96.7% |

**Cost.** For each misplaced leg that it drops, it drops two or three right ones. The manual's figures for millions of phones were not measured again.

**Still open:** a stop with too few reports to be kept, or none. Nothing tells it from a ride that ended a stop sooner. `aLastStopBetweenTwoReportsGivesItsLegToNoOther` is marked.
