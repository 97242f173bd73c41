# core-15: a shed share could be lost with its proxy

**Found by** the developers, and noted in [shedding.md](shedding.md).

**How it showed.** It was reasoned, and then shown in the simulator. A proxy lowers an epoch's share, tells a feed, and dies before its next heartbeat. The feed refuses the phones beyond that share, the epoch is tallied with a larger one,
and neither `coverage` nor the estimate knows of the difference.

**Cause.** Feeds heard of a share that only one proxy knew.

**Fix.** A proxy tells feeds only the shares that it has heard from another proxy. Its own come back with the reply to its next heartbeat, so two proxies know any share that a feed acts on.

**Test.** `OverloadTest.aShareThatAFeedFollowsIsNotLostWithTheProxyThatSetIt`.

**Cost.** Feeds start to shed up to 200 ms later. The next epoch's share is set 200 ms sooner to match.

**The first epoch after an overload is still shed, and stays so.** Its share is told to feeds before it begins, when nothing shows that the load will fall, and a share that a feed has acted on can't be raised.
Without that forecast a proxy holds 1.75 to 3.8 times its capacity in every epoch of an overload. The promise is that shedding ends one epoch after the load falls, and that epoch's coverage says what was shed.
