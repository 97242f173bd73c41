# cover-23: as a feed's second silence ended, a short count read whole

**Open.** **Found by** the `v-record` tester, a model, on real processes.

**How it showed.** A feed was silent for 26 s, about 30 s after an earlier trouble. In the epoch in which it returned, 7,516 of 8,595 phones read coverage 1.
It showed again with no server at fault: a JSON feed that was silent for 26 s, well for 34 s, and silent for 26 s. The first silence read 0.881 for a true 0.876.

**Cause,** from reading. `SourceHealth.next` does not renew the epochs that a source owes, if it still owes some and its silence is shorter than a carry, even when many of its phones are absent.

**To try.** Renew it then too, and check that a feed that sends in batches does not fail for ever.

**Test.** `RepeatedTroublesTest.aSecondSilenceShowsLikeTheFirst`.
