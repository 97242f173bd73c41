# core-59: an older report counts once the newer one is forgotten

**Found by** a model tester, in one run, while 0.6.0 was made. **Open.**

**How it showed.** Two of three proxies were killed, which is beyond the fault budget. Then 756 late reports were `counted`, though their phones had newer, acknowledged ones. `complete` was `false`.

**Cause.** A phone's newest report is only in two proxies' memory, since nothing about one phone may go to disk. Afterwards its older report looks like any backlog's.

**Tests.** `ForgottenSharesTest.norIsOneWhoseNewerReportDiedWithTheProxies` is expected to fail. `aBacklogFromBeforeTheyDiedIsCounted` gives the restarted proxies the same input, and needs the opposite.

Refusing every report from before the loss, as [core-42](bug-core-42-a-shed-phones-older-report-wins.md) does for shed phones, would pass the first and fail the second. No feed could then refill the tables after a restart.
