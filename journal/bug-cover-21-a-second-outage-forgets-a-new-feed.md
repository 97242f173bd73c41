# cover-21: a feed that died in a second outage read 0 at coverage 1

**Found by** the `t-record` tester, a model.

**How it showed.** The proxies and a town's feed crashed and started again. 40 s later they crashed again, and the feed stayed dead. Its town read 0 of 8,500 at coverage 1.

**Cause.** A loss of tables marked the sources as forgotten only if none was so yet. The feed's new run was not marked, so nobody waited for it.

**Fix.** Each loss marks every source that is not marked. Each is waited out by itself, and a source that began after one loss can make up for it.

**Test.** `OtherRunsCoverageTest.aNewFeedThatDiesInASecondOutageIsWaitedFor`.

**Found in that** by the `v-cover` tester, a model. If a feed's second run died before it had all of the first's phones, both were waited for. A third run then did not end the wait, which lasted an hour.
A run with the certificate of one that is waited for now owes its phones only to the later loss. `RepeatedTroublesTest.aThirdRunEndsTheWaitForTwoThatDied` shows it.

**Cost.** A feed of another town that shares the certificate, starts between the two losses and never returns is taken for such a run.
