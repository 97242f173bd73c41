# test-9: a proxy that had stood still for a moment turned JSON away

**Found by** CI, once, in `MemoryIT.aFeedWithManyClientsIsPutOffAndAnotherIsCounted`. It was a fault of the system, brought in by the fix for [core-5](bug-core-5-a-cut-off-proxy-never-answers-json.md).

**How it showed.** One feed sent 200 large bodies at once. Another feed's 100 reports then got 503, "this proxy can't pass reports on in time".
On five cores the same burst gave this in one run of two, for 2.5 s.

**Cause.** The first bodies meet cold code and a small heap, and the proxy's loop stood still four times in 1.4 s, for 180 to 570 ms. The others found it slow, and they remember that for up to 12 s, because a thin link drains as soon as it is spared.
The proxy refused JSON for all that time, though it was quick again. The second that a request has to find the other proxies also ran on while the process stood still.

**Fix.** A proxy's own stall is not held against what it can do now. `OwnSlowness` ignores the others' finding for 12 s after a stall, unless the finding itself has lasted that long.
The wait for the other proxies is counted in steps of the loop.

**Tests.** `JsonFaultsTest.aProxyThatStoodStillAFewTimesTakesReportsAtOnce` and `soDoesOneThatStandsStillWhileARequestFindsTheOthers` failed with the same messages before the fix. `oneThatKeepsStandingStillAnswers503` holds the other side. `MemoryIT` is unchanged.

**Cost.** A proxy that keeps standing still, or whose link turns thin just after a stall, takes JSON for up to 12 s before it refuses. Those requests can be slow, or `late` at an epoch's end.

**A second cause.** On four cores the test failed four times of four, and on nine it passed three. Its flood then crossed an epoch's end, when a proxy that lags gives up on bodies that are still arriving.
That gave 503 and "try another proxy" to requests that were past their client's share, and were only being read to get their 429. They now get the 429. `HttpIdleTest` failed before.

**Not taken.** Offering a body's reports in slices would shorten the stalls, but most of their length was collections and waiting for a core.
