# est-48: the example alert calls excluded ground calm

**Found by** a tester, a model. 700 phones stood on excluded ground. For a circle inside it, `crowd_alert.py --over 100` printed "CALM: no crowd is there or expected".
On a live cluster it also did for a circle with `excluded: 0.77`, about 950 phones, an estimate of 271 and `--over 400`.

**Cause.** `verdict` listed the states that are not calm, and `excluded` was not among them. In the second case the watch itself says `below`, though a `clipped` area, which is short in the same way, is `incomplete`.

**Fix.** The example is calm only if both states are `below`. `PartnerIT.pythonIsCalmOnlyIfBothStatesAreBelow` failed before it.

A watch says `below` only if the system knows it: no ground is excluded, `complete` is `true` (`null` used to pass), and storage gave the forecast its past.

**An option that lost.** Calm under some share of excluded ground. No share is safe: 1% of a square kilometre can hold 20,000 people.

**Cost.** A station that overlaps excluded ground is never calm, nor is an area whose source does not declare its rows. Both still warn, since `above` and `possible` come first.

**Tests.** `ExcludedAnswerTest.aWatchIsNotCalmWhereAnyGroundIsExcluded`, `WatchTest.aCountThatIsNotKnownToBeCompleteIsNotCalm`.
