# feed-47: `/healthz` says 200 while a member can't join its group

**Found by** a model tester, on release 0.5.0.

**How it showed.** The only broker with the group's offsets was down, and the topic's was up. A minute later nothing was read or logged, and the lag was 0.

**Cause.** A member measures lag only on partitions that it holds. So one that has never joined looks like a spare one, which was given none.

**Fix.** A member's status says for how long it has waited to hear what it holds. After 15 s, `/healthz` gives 503 and the log names the cause. A spare member has heard that it holds nothing, and stays healthy.

**Test.** `GroupFaultsTest.aMemberThatCannotJoinIsToldFromOneThatWasGivenNoPartition`.

**Cost.** None.
