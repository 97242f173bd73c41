# core-80: a restart that `ok-to-stop` allowed dropped carried phones

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** Under `carry: 1h`, three proxies' tables were at 90% of their limit. One was restarted as the manual says. The count fell by 30%, and stayed there until those phones reported again.

**Cause.** The other two took over its tables, passed their limit, and deleted the phones that they shed.

**Fix.** A shed phone now takes only its entry, so tables keep them up to 10/16 of [the account](one-account-of-memory.md), which is 1.3 to 1.7 times the limit.
Once tables have dropped phones they go on doing so until nothing is shed, since their size would no longer tell the share.

**Test.** `OutOfRoomTest.phonesThatAreShedWhileAProxyRestartsCountAgainWithNoNewReport`. In the tester's script, all 1,268,357 phones were counted again after seven epochs at 71%.

## `ok-to-stop` asks for room

Phones were still shed while the proxy was away, and still dropped where a stop left another proxy over that room, as with a site's only proxy.

Each proxy's status now says how near it is to the nearest of its limits of reports, phones and visitors. `RoomCheck` scales that by the shards that the proxy would hold, and refuses a stop that takes one over 100%.
A proxy of 0.7.0 states nothing, and passes. Cores and links are not asked about: their limits are estimates, and are low on a quiet cluster.

**Test.** `UpgradeTest.noProxyMayStopIfAnotherLacksTheMemoryForItsShards`.

## Tables that were given back looked like growth

The first test failed again once tables were handed back sooner. Growth was judged by the phones of a mean table, so giving up the small tables first looked like a leap, and a quarter of the phones were dropped.
`TableShare` now takes no growth from fewer tables.
