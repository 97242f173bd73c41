# api-30: under a long grace and short epochs, a paused leader fails counts

**Found** by a tester, which is a model, on 0.7.0, in some runs. With epochs of 1 s and `grace: 60s`, a pause of 5 s gave 503: "the limit is 1m2s".

**Cause.** The default `max_staleness` was two epochs and the grace, if that is over a minute. So sealing and any failover had one epoch.

**Fix.** They get an epoch or 15 s, whichever is longer. Under the default grace nothing changes.

**Test.** `FaultTest.aLongGraceAndShortEpochsLeaveTimeForAFailover`, which failed first.

**Cost.** Such a cluster's data may be up to 14 s older before it is refused.
