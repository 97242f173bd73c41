# cover-23: as a feed's second silence ended, a short count read whole

**Open.** **Found by** the `v-record` tester, a model, on real processes.

**How it showed.** A feed was silent for 26 s, about 30 s after an earlier trouble. In the epoch in which it returned, 7,516 of 8,595 phones read coverage 1.

**Cause,** from reading. `SourceHealth.next` does not renew the epochs that a source owes, if it still owes some and its silence is shorter than a carry, even when many of its phones are absent.

**Test.** None yet.
