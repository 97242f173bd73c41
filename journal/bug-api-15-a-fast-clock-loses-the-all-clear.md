# api-15: a fast clock loses the all-clear

**Found** by a tester, which is a model, on 0.7.0. With `throng watch` 2 s ahead of Alertmanager, two crowds came and went, and Alertmanager sent one firing alert and nothing else.

**Cause.** Its API has no status. An alert whose `endsAt` is in Alertmanager's future is firing, and of two such ends it keeps the later.

**Fix.** Times are given by Alertmanager's clock, from the `Date` header of its last answer. That is cut to the second and read after it was made, so it is never ahead.
If an answer shows that the times just sent were ahead, or over 15 s behind, they are sent once more. With right clocks no request is added.

A change of options also changed the label `watch`, so an open alert's all-clear went to another alert. The state file now keeps its first label.

**Considered.** An end an hour in the past needs no header, but shows false times, and fails at two hours.

**Tests.** `WebhookTest.alertmanagerGetsTimesByItsOwnClock`, from two days slow to two days fast, and `PagerTest.otherOptionsKeepTheLabelOfAlertsThatAreOpen`. They were written with the fix.

**Cost.** None.

The tester's script passed on the fix, on real processes.
