# api-14: "No counts for a minute" comes late, or never

**Found** by a tester, which is a model, on 0.7.0. With a revoked key the command exited, and the webhook heard nothing. With a paused gateway the alert took 106 s, and with paused proxies 120 s.

**Cause.** A refusal was thrown before the pager heard of it. The minute ran from the first failure, which comes 45 or 60 s after the last counts. And it was checked only between attempts, each of which may hang for 60 s.

**Fix.** A watch that has worked sends `no_data` before it exits, once across restarts. The minute runs from the last event, and is checked each second while an attempt is under way.
Where events come over 30 s apart, as with a key's long steps, it waits for two of them, or for a minute of failures. Otherwise one reconnection would page.

**Tests.** `PagerTest.theMinuteBeginsWithTheLastCountsAndNotWithTheBreak`, `butAnHourBetweenAKeysStepsIsNoSilence` and `aRefusedWatchSaysSoOnceHoweverOftenItIsRestarted`, written with the fix.

**Cost.** One short-lived thread for each attempt.

The tester's script passed on the fix, on real processes.
