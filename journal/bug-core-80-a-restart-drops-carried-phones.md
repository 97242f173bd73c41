# core-80: a restart that `ok-to-stop` allowed dropped carried phones

**Partly fixed.**

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** Under `carry: 1h`, three proxies' tables were at 90% of their limit. One was restarted as the manual says. The count fell by 30%, and stayed there until those phones reported again.

**Cause.** The other two took over its tables, passed their limit, and deleted the phones that they shed.

**Fix.** A shed phone now takes only its entry, so tables keep them up to 9/16 of [the account](one-account-of-memory.md), which is 1.6 times the limit. One of three proxies leaves the others 1.5 times theirs.
Once tables have dropped phones they go on doing so until nothing is shed, since their size would no longer tell the share.

**Test.** `OutOfRoomTest.phonesThatAreShedWhileAProxyRestartsCountAgainWithNoNewReport`. In the tester's script, all 1,268,357 phones were counted again after seven epochs at 71%.

**What is left.** Phones are still shed while the proxy is away, and for about a minute after, with `complete: false`. That is [core-76](bug-core-76-phones-at-rest-are-shed-with-room-to-spare.md).
`ok-to-stop` does not ask whether the others have room. So where a stop leaves another proxy over 1.6 times its limit, as with a site's only proxy, phones are still dropped.
