# core-54: a small leap of the leader's clock closes an epoch early

**Found by** a model's review of what [core-43](bug-core-43-one-proxys-elapsed-time-leaps.md) left.

**How it showed.** In simulation, the leader's elapsed time leaps by 1.85 s, 0.8 s before an epoch ends. All 100 reports that are sent 0.4 s later are `late`, with no carry.

**Cause.** `SteadyTime` runs its peers' readings on by its own elapsed time, and forgets them only after a stall of 2 s.

**It is open.**

**Test.** `SmallLeapTest` is expected to fail. It passes without the leap.

**The start gate** also assumes that no candidate is [paused for over 6.4 s](review-of-ledger-tests-and-limits.md). That is only reasoned, and no test has tried it.
