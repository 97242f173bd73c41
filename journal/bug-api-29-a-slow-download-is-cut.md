# api-29: a slow download is cut off after two minutes

**Found** by a tester, which is a model, on 0.7.0, twice. A heat map of 25 MB, read without a pause at 1 Mbit/s, ended after 123 s at 15.4 MB. `Content-Length` shows the cut. At 5 Mbit/s it was whole.

**Cause.** Only streams count progress as activity. A plain response is one write, and `HttpConnection` takes the time of sending for idle.

**Open.** No fix was tried. One must still bound how long a slow reader holds its key's memory.

**Test.** `HttpIdleTest.norWhileItsClientReadsALargeAnswerSlowly`, marked.
