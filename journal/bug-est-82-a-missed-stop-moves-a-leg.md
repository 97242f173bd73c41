# est-82: a missed last stop gives its leg to the stop before

**Open.** **Found by** [the study of short visits](bug-est-74-short-visits-between-reports.md#what-is-left), where one pair read 1.6 times its true legs.

**Cause.** Only reports prove a visit. If the last stop's is not proved, the last proved one takes its legs. So it is with the first.

**A fix that was undone.** A [trail](flows-trails.md) kept a visit that was not proved, if a `min_stay` passed between the first report inside and the first outside. If that is a trip's first or last, the legs that depend on it were dropped.
The guess was that the gateway's correction makes up for those.

Each column is one run of `FlowStudy halvern/60000/9201/gps/60/17/1`, changed to have no holdback and a k of 2. *Surplus* is the sum of what each pair has over its true legs, which is the least that was misplaced.

| | 0.7.0 | Trails | And this fix |
|---|---|---|---|
| To places, of 4,014: counted; surplus | 3,272; 35 | 3,277; 36 | 3,208; **15** |
| Between places, of 1,939 | 1,476; 18 | 1,476; 18 | 1,419; **5** |
| Their estimates over the truth | 100.3; 102.8% | 100.3; 102.6% | 98.3; 99.5% |
| Their ranges hold | 89.1; 96.8% | 89.1; 96.8% | 89.1; 96.7% |

**Why it was undone.** For each misplaced leg, it dropped two or three right ones. And the correction allows only for a pair's own two places.
A new tester, which is a model, had 2,000 riders' bus pass a marked stop after their last. The pair read 1,284 (893 to 1,775), as complete, where 0.7.0's range held. That is plain use, and worse than the bug.
`FlowSweepTest.aPlaceThatItOnlyPassesLastDropsNoLeg` guards against it.

**Tests.** `aLastStopThatMayHaveBeenAVisitGivesItsLegToNoOther` and `aLastStopBetweenTwoReportsGivesItsLegToNoOther` are marked. The first has the same reports as that guard's ride, so only a bound can be right for both.
