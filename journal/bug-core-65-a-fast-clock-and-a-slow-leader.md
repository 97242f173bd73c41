# core-65: with a slow leader, slightly fast clocks wait over 15 s

**Open.** A tester, which is a model, found it on 0.7.0. A tenth of the phones had clocks 1.95 s ahead. Just before a close, the leader's links got 350 to 600 ms, and a storage server was paused. Reports took up to 16.3 s to be counted.

**Cause.** A report may wait 2 s for its epoch to begin. That leaves 3 s after the epoch's end, and these two faults take up to 4.3 s.

**Test.** `FastClockTest.aSlightlyFastClockLeavesTimeForAFaultAtTheClose` is marked. It shows the wait, and takes the 4.3 s from the tester's run.

**To try.** `FeedSession.EARLY_MILLIS` of 500 would leave 4.5 s. But a report that is over 0.5 s early would then count in the open epoch too, where the manual and `checker/record/history.py` say 2 s. A quicker close would change no rule. Neither has been tried.
