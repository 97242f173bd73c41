# test-13: the checker excused more than the promises do

**Found by** the `v-tests` reviewer, a model, who read every change of the fault tests since version 2.

| It let pass | Now |
|---|---|
| Unknown coverage after any shedding, even with no fault | Shedding only prolongs a cause that the run made (`CoverageCheckTest.sheddingIsNoCauseByItself`). |
| Unknown coverage for ten epochs, if one phone was kept out as the run began | It takes 80, as in [feeds.md](../docs/feeds.md#when-coverage-is-unknown). |
| Up to 0.5% of reports lost to a slow link on the leader | A round of slow links alone may lose none. |

**Cause.** Each allowance was written for one run, and not from the promise's words.

**Left.** The time for unknown coverage is counted from a round's recovery, and not from its healing, which adds 6 to 14 s. After a lost ledger, any shortfall of 1% excuses up to an hour.
CI strikes the leader at the worst moment only with 2 s epochs; `chaos --full-size` does it with 10 s.

**Cost.** None.

**Also left,** found by a second reviewer, a model, by reading. `TrafficCheck` lets two kinds of call pass that version 2's forbade, and does not check all that they hold.
An `EXPIRY` call's `published` id, a lower mark and its frequency are free. So are a read's partitions, its repeats, and the anchor of a read with no slices. A leak through them would pass, unless it held a name, hash or position. No such leak was shown.
To close it, hold `published` to the manifests that were sent, and require a fixed set of partitions.
