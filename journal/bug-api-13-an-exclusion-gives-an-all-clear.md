# api-13: an exclusion gives a false all-clear

**Found** by a tester, which is a model, on 0.7.0. A clinic inside a hall of 1,500 phones was excluded. The webhook got "All clear: hall is under its limit of 1,000 phones, with about 386."

**Cause.** The pager listed the states that were no all-clear, and looked only at `complete`. So excluded and clipped ground, `withheld`, and an incomplete `possible` all ended an alert.
A retired place with no open alert left the watch in silence.

**Fix.** It now lists what is one: the state `below`, or `possible` with a complete count under the limit, and nothing in [`lacks`](bug-api-11-no-alert-when-a-busy-place-goes-blind.md).
Uncounted ground has an alert of its own kind, `excluded`, so that a permanent one can't keep `incomplete` open. Places that leave the watch get `ended`.

**A trap.** A place with a permanent exclusion never has an all-clear, so its open alert would hide every later crowd. It is therefore sent again whenever the count passes the limit anew.

**A regression, found by the next tester.** At first `withheld` ended no alert either. So a limit under a blank's bound, 233 by default, never cleared, and Alertmanager did not page for the next crowd.
A whole count of too few now ends the alert, with a text that says so and is no all-clear. The seeded test was changed to demand that text.

**Tests.** `PagerTest.anExclusionIsNoAllClearAndTheNextCrowdStillPages`, and `whateverHappensOnlyAWholeCountClearsAndAllBlindnessAlerts`. They were written with the fix.

**Cost.** Such a place's alert stays open. Alertmanager knows an alert by its labels, so it pages for the later crowds only at its `repeat_interval`.

The tester's script passed on the fix, on real processes.
