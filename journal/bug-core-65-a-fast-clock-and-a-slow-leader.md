# core-65: with a slow leader, slightly fast clocks wait over 15 s

**Found.** A tester, which is a model, found it on 0.7.0. A tenth of the phones had clocks 1.95 s ahead. Just before a close, the leader's links got 350 to 600 ms, and a storage server was paused. Reports took up to 16.3 s to be counted.

**Cause.** A report could wait 2 s for its epoch to begin. That left 3 s after the epoch's end, and these two faults take up to 4.3 s.

**Fix.** A report waits half a second at most (`FeedSession.EARLY_MILLIS`), which leaves 4.5 s. One that is earlier counts in the open epoch too, as one over 2 s early already did. That is the epoch in which its phone really sent it.

**Test.** `FastClockTest.aSlightlyFastClockLeavesTimeForAFaultAtTheClose` failed before. It shows the wait, and takes the 4.3 s from the tester's run, which was not repeated.

**Cost.** The manual's rule changes from 2 s to 0.5 s, and `checker/record/history.py` follows it. The close itself is no quicker with a slow leader.
