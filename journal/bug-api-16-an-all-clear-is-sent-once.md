# api-16: Alertmanager is sent an all-clear only once

**Found** by a tester, which is a model, on 0.7.0. Alertmanager was restarted between taking an all-clear and passing it on, and never did.

**Cause.** It keeps alerts in memory, and expects clients to repeat them. Only open ones were repeated.

**Fix.** Each minute's reminder also has the last 15 minutes' all-clears, which the state file keeps. A new alert for the place takes its all-clear's turn.

**Test.** `PagerTest.anAllClearIsRepeatedForAWhileAcrossARestartButNotOverANewAlert`, written with the fix.

**Cost.** A slightly longer reminder.

The tester's script passed on the fix, on real processes.
