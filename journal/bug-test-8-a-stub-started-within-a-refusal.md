# test-8: a stub started before its caller would dial again

**Found by** CI, once, on an idle machine: `AdminClientTest.anAddThatWasCutShortIsFinishedByRunningItAgain` found a node that it had just started not ready.

**Cause,** from reading. After a refused connection, calls to that node fail for 50 ms without another attempt. The test asked about a node that was down, started a stub of it in the same process, and asked again.
On a fast machine that takes under 50 ms, where a real node takes seconds. Other tests of the class do the same.

**Fix.** The fault was the test's. Its helper that starts a stub waits that time out. No assertion changed.

**Cost.** A few seconds of that class.
