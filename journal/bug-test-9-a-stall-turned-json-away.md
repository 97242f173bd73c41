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

## A third cause: a busy proxy took its link for thin

The same test failed in CI again, with one 503 among its 429s. On seven shared cores it failed three times of six: twice with "this body is slow to arrive", and once with a broken pipe.

**Cause.** At an epoch's end a proxy gives up on bodies that are still arriving, if another's round trips are three times quicker. That is meant for [a thin link](bug-core-46-json-through-a-thin-proxy.md).
But a proxy that reads one client's 200 bodies is slower than an idle one too: its lag was 72 to 172 ms, beside 12 to 42. So it sent the flood on to the next proxy, and reset the connections of a client that reads only once it has written.

**Fix.** The server counts the bytes of all bodies (`Inflow`). If as much as the largest body, 2 MiB, came in each second of the wait, the link is not thin, and it waits on.
Reading that code showed another fault. A body that got no room was skipped, and only then was its status chosen. By that time its client might hold nothing, and so got 503 for 429. The refusal is now made when the room is refused.

| Option | Why not |
|---|---|
| Demand a lag of some size | A link with 60 ms of delay must count, and a busy proxy's lag was above that |
| Answer 429 while the client holds much | Its last bodies hold little, and would still get 503 |
| Answer 429 while any of its bodies is skipped | On a thin link those drain for minutes, and the client would never be sent on |
| Let the test accept a 503 | The client had no reason to try another proxy |

**Tests.** Two in `HttpIdleTest`, which failed before. `MemoryIT` demands the same, and now prints the refusals' text. It passed eight times of eight on twelve cores that other work kept 67 to 98% busy.
On six cores under a load average of 100 it failed six times of eight: three with a broken pipe, and three with some of the modest feed's reports refused.

**Cost.** A link that carries over 16 Mbit/s and is still full keeps its bodies until the proxy has long been slow. It then refuses them at the head, as before.
