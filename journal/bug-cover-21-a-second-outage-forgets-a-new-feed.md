# cover-21: a feed that died in a second outage read 0 at coverage 1

**Found by** the `t-record` tester, a model.

**How it showed.** The proxies and a town's feed crashed and started again. 40 s later they crashed again, and the feed stayed dead. Its town read 0 of 8,500 at coverage 1.

**Cause.** A loss of tables marked the sources as forgotten only if none was so yet. The feed's new run was not marked, so nobody waited for it.

**Fix.** Each loss marks every source that is not marked. Each is waited out by itself, and a source that began after one loss can make up for it.

**Test.** `OtherRunsCoverageTest.aNewFeedThatDiesInASecondOutageIsWaitedFor`.

**Cost.** If a feed's second run dies before it has all of the first's phones, both are waited for. A third run then does not end the wait, which lasts an hour.
