# core-54: a small leap of the leader's clock closes an epoch early

**Found by** a model's review of what [core-43](bug-core-43-one-proxys-elapsed-time-leaps.md) left.

**How it showed.** In simulation, the leader's elapsed time leaps by 1.85 s, 0.8 s before an epoch ends. All 100 reports that are sent 0.4 s later are `late`, with no carry.

**Cause.** `SteadyTime` runs its peers' readings on by its own elapsed time, and forgets them only after a stall of 2 s.

**Fix.** Peers' readings now run on by [the running clock](running-clock.md), which leaves out every stall of over 0.1 s. A leap looks like a stall, so they don't leap with it.

**Test.** `SmallLeapTest`.

**Cost.** After a real stall of under 2 s, a proxy's time lags by that much until the next heartbeat.

**The start gate** is [another matter](bug-core-57-a-paused-candidate-passes-the-gate.md).

**Still open.** A model tester let two followers leap 1.9 s in turn, and `status --check` passed between the two. With a carry of 0, 3% of reports were then `late`, and an epoch counted 93 to 95%, with `complete: false`.
`status` passes a skew that is over `grace`. No fix was tried, and no test is marked.
