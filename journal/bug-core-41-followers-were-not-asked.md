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

**A thin link.** With three proxies, a follower whose connections carry under 130% of the feeds' load does not survive the leader's loss: batches pass the feed's timeout, are sent again, and fill the link.
In virtual time, 70% to 120% passed `status --check`, and then took 20 to 105 s and lost up to 60% of a minute's reports. A copy already takes 60 ms or more on such a link, so no probe is needed.
Each proxy times its largest copy to each holder every second (`ThinLinks`). It names one if, by the best of eight, all its copies would keep that link busy a fifth of the time, and another holder is three times quicker.

| Option | Why not |
|---|---|
| A probe as large as the failover's load | It needs a new call, and adds to a thin link's queue. |
| Make feeds wait longer before they send again | Every dead or paused proxy would cost that much more. |
| Compare copies with heartbeats | They take over 10 ms on such a link themselves, and on real processes it passed. The empty probe is used. |

**A link that is long, or small batches.** A copy counted only if it took 10 ms and five round trips, since TCP may need as many to ramp up. So such a link passed, however thin.
The mistake was to take "can't tell" for "well". Now a link must be *proven*: by any copy that was quick for its size, which ramping up can't fake. If none has been for 8 s, it is sent padding,
which doubles each second until it proves the link, or takes so long that ramping up is no excuse. Three such failures in a row name it. So the probe that lost above is sent only to links in doubt, and holds one for about ten round trips at most.
A proof by padding stands for a minute, so such a link that turns thin is named that much later. Padding stops at 32 MB, which is enough for copies of 25 MB/s on a link of 50 ms. Past that, a link that only padding could judge still passes.

`SlowNodeTest.soIsOneInADistantSite` failed before. On real processes, in sites 25 ms apart, a follower with 30 or 60 kB/s was named, and one with 400 kB/s was not. A real long link was not tried: the tester's relay delays bytes without TCP's ramp.

**Tests.** `CutOffServerTest.evenIfTheLeaderReachesIt` and `SlowNodeTest.soIsOneThatIsTooSlowToStandInForAnother`, which failed before, and `VoterReachTest`. On real processes, `status --check` now fails in each of the first three cases.
`SlowNodeTest.aFollowerThatIsTooThinToStandInIsAProblem` failed before `ThinLinks`. In one run of the tester's script with 30 kB/s, both other proxies now name the follower.

**Cost.** With 40 servers, each voter makes 20 more small calls a second, and keeps a connection to each. The CPU was not measured. A server that is down shows in every voter's problems.
`status --check` fails for as long as one proxy is 100 ms or more from the others, each way, and they are near each other.
With five proxies, a link is named from about 100% of the load down, though only those under about 50% made counts late.
