# core-41: "All is well" while a follower could not have taken over

**Found by** the `record` tester, a model.

| `status --check` passed while | After the leader's loss |
|---|---|
| Neither follower reached one of four storage servers | With another server killed too, nothing was sealed for 85 s: 24,127 reports were `unavailable`, and two epochs were gaps. |
| The two followers could not reach each other's ledger port | There was no leader until the old one was back. |
| A follower was 120 or 140 ms away, each way | Reports took 16 to 19 s to be counted. |
| A follower's connections carried 20 or 30 kB/s | Reports took 27 to 29 s, and up to 808 were `late`. |

**Cause.** `status` looked at the links that were in use. A follower's are needed only once the leader is gone. [core-30](bug-core-30-a-cut-off-server-is-called-well.md) had argued that followers need not look, but the budget is a proxy and a server together.

**Fix.** Every voter asks every storage server every 2 s (`StorageReach`), and every other voter's ledger port twice a second (`VoterReach`). It names one that has failed for 5 s.
A proxy is also named once its round trips have been 200 ms, and three times the others', for 5 s. With 100 ms each way the tester had measured 14.2 s.
Moments in which the others are slow too don't start those 5 s again (`evenWhileTheOthersAreBusyNowAndThen`).

**What is left.** A link that carries its follower's usual share, but not what a failover adds, delays nothing that is timed. Seeing it takes a probe as large as that load on every link, all the time. That was not built.
`SlowNodeTest.aFollowerThatIsTooThinToStandInIsAProblem` is expected to fail.

**Tests.** `CutOffServerTest.evenIfTheLeaderReachesIt` and `SlowNodeTest.soIsOneThatIsTooSlowToStandInForAnother`, which failed before, and `VoterReachTest`. On real processes, `status --check` now fails in each of the first three cases.

**Cost.** With 40 servers, each voter makes 20 more small calls a second, and keeps a connection to each. The CPU was not measured. A server that is down shows in every voter's problems.
`status --check` fails for as long as one proxy is 100 ms or more from the others, each way, and they are near each other.
