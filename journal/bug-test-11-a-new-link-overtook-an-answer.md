# test-11: a test's relay let a new link overtake an answer

**Found by** a run of the tests on a very busy machine, where `CallsTest.busyNodeKeepsItsLinkAndItsCalls` failed once. Its output was not kept, and 433 runs on a crowded core did not repeat it.

**Cause.** The test stops a node's loop until its caller has dialled a second link, and then expects the answer on the first. The node answers before it greets the second. But the test's relay has threads for each connection,
so the greeting can pass the answer, and the caller rightly takes the first link for cut. With the first connection's threads 150 ms late, the test fails with "its link went silent". No other cause was found.

**Fix.** The relay passes nothing on new connections. The test also makes a further call, which only the first link can carry. It passes with those threads late.

`SlowDiskTest` in `storage` had a race too: it expected no warning after one slow write, while its retries were already making more. They now start after that check.

**What is left.** `CallsTest.longUploadOnASlowLinkIsNotTakenForSilence` and `CopyDiskTest` would fail if one thread stood still for 1 or 2 s while others ran. Neither has been seen to.

**Cost.** None to the product.
