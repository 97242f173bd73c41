# core-65: with a slow leader, slightly fast clocks wait over 15 s

**Open.** A tester, which is a model, found it on 0.7.0. A tenth of the phones had clocks 1.95 s ahead. Just before a close, the leader's links got 350 to 600 ms, and a storage server was paused. Reports took up to 16.3 s to be counted.

**Cause.** A report may wait 2 s for its epoch to begin. That leaves 3 s after the epoch's end, and these two faults take up to 4.3 s.

**Test.** `FastClockTest.aSlightlyFastClockLeavesTimeForAFaultAtTheClose` is marked. It shows the wait, and takes the 4.3 s from the tester's run.

**What failed.** `FeedSession.EARLY_MILLIS` of 500 leaves 4.5 s, and passed the marked test. But `PromisesIT` then found P3 broken: a stalled feed's reports from the start of an epoch were counted in the one before.
Most likely such a feed's idea of the time is over half a second stale, so punctual reports seem early. It was taken back, with its changes to the manual and to `checker/record/history.py`.

**To try.** A quicker close with a slow leader, which would change no rule.
