# ops-37: a proxy that crashed during an upgrade stopped the others

**Found by** the `t-ops` tester, a model.

**How it showed.** An upgrade from 3e19f53 had moved the link on every machine, as the guide said. A proxy was killed, and its supervisor started the new release.
4 s later both old proxies had stopped: "a ledger entry has format 3". Until the guide's step 4, 17 epochs were gaps, and half of the rows `unknown`.

**Cause.** The guide's own steps let old and new proxies run together. And a new follower at once recorded the first catalog, which the old leader had not.

**Fix.** The guide moves the link on the proxies' machines only once all proxies are stopped. A follower leaves the first catalog to the leader, so one new proxy that is started too early does not stop the others by itself.
It still would if it led, or passed on an operator's change.

**Test.** `ClosedPlacesTest.aFollowerLeavesItToTheLeaderToRecordTheFirstCatalog`, which fails without the fix.

**Cost.** Where proxies share machines with other nodes, the upgrade stops every node at once.
