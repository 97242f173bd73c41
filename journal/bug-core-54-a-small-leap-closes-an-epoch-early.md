# core-54: a small leap of the leader's clock closes an epoch early

**Found by** a model's review of what [core-43](bug-core-43-one-proxys-elapsed-time-leaps.md) left.

**How it showed.** In simulation, the leader's elapsed time leaps by 1.85 s, 0.8 s before an epoch ends. All 100 reports that are sent 0.4 s later are `late`, with no carry.

**Cause.** `SteadyTime` runs its peers' readings on by its own elapsed time, and forgets them only after a stall of 2 s.

**Fix.** Peers' readings now run on by [the running clock](running-clock.md), which leaves out every stall of over 0.1 s. A leap looks like a stall, so they don't leap with it.

**Test.** `SmallLeapTest`.

**Cost.** After a real stall of under 2 s, a proxy's time lags by that much until the next heartbeat.

**The start gate** is [another matter](bug-core-57-a-paused-candidate-passes-the-gate.md).

## `status` passed between two leaps

**How it showed.** A model tester let two followers leap 1.9 s in turn, and `status --check` passed between the two. With a carry of 0, 3% of reports were then `late`, and an epoch counted 93 to 95%, with `complete: false`.

**Cause.** The time is the middle voter's, so after a second clock has gone ahead it is the first one's. `status` passed 2 s of skew, whatever the `grace`.
And it looked only at the machine's clock. A proxy's own reading stays ahead for up to 80 s after that is mended.

**Fix.** `status` names a proxy whose clock or own reading leads most voters' by over `grace` less the 0.5 s that feeds need. The cluster's time moves as before.
`ClockLead` takes each peer's reading for a whole round trip old, so it states only a lead that is sure.

**Option that lost.** A lower limit on the old skew. That is measured against a time that lags after a pause and on a slow link, so it would blame right clocks.

**Tests.** `SmallLeapTest`. Its three cases of a first clock failed before; another case has pauses and slow links, which must not be blamed.
On real processes the check failed at 1.9 s, and passed once the reading had drifted back. The second leap then made no report `late`. Nor did it after a first leap of 0.47 s, which the check passes.

**Cost.** After a leap, `status --check` fails for up to 20 times its length longer. Up to a round trip of a lead goes unseen, and a lead of 0.2 s always passes, though a `grace` under 0.7 s has no room for it.
