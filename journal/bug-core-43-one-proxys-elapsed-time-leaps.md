# core-43: A leap of one proxy's elapsed time closed the future

**Found by** the `record` tester, a model. It moved one running proxy's wall and monotonic clocks ahead together, as a bad migration of a virtual machine can.
An hour on the leader sealed the next hour as a gap, for good. A minute on a follower made running feeds refuse every report as `late`, long after `status --check` passed.

**Cause.** The cluster's time is the majority of the voters' readings. But between heartbeats a proxy ran each peer's reading on by its own elapsed time.
After a leap all of them agreed with it, for a tenth of a second. That was enough to seal, and to tell a feed, which believes the latest time that it hears.

**Fix.** A process can't tell a leap from a pause. So after 2 s of elapsed time in which it did not look at the clock, `SteadyTime` forgets its peers' readings, and has no time until it has heard a majority again.
Its own reading can then only raise the majority's, so the right one wins. What notes a fault for `coverage` goes by the proxy's own reading meanwhile, since a pause must still show there.

| Option | Why not |
|---|---|
| Run a peer's reading on for a second at most | A dead voter's clock must go on counting, or one more wrong clock would decide. |
| Hold the time still until peers are heard | After a true pause, good reports would be refused as `future`. |
| Feeds take the second-latest time | It mends only the feeds, and a feed that reaches one proxy would have no time. |

**Test.** `ClockJumpTest.oneProxyWhoseElapsedTimeLeapsClosesNothingAndMisleadsNoFeed` failed in all six cases before the fix.

**Cost.** A proxy that wakes from a pause of 2 s or more takes no report and seals nothing for one heartbeat's round trip. A leap of under 2 s is not seen, and can close one epoch that much early.

**JSON requests and feeds.** A JSON request is a small feed inside its proxy, so its patience and its time leapt too. On real processes, an hour's leap on the leader gave 142 waiting JSON reports `unknown`.
A feed whose own machine leapt refused every report as `late` until it was started again, since it believes the latest time that it knows.

Patience now goes by [the running clock](running-clock.md). And a feed does as a proxy does: after 2 s of stalls it has no time, and takes none from an answer that was asked for before them.
That costs a round trip after a pause. Running the feed's time by the running clock was the shorter patch, but after a true pause of over an epoch it would refuse good reports as `future`.

`JsonFaultsTest.aRequestThatWaitsWhileItsProxysClockLeapsIsCounted` and `ClockJumpTest.aFeedWhoseElapsedTimeLeapsGoesOnByTheClustersTime` show both.
