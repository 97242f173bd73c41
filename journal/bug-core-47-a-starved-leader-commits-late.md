# core-47: a starved leader keeps the lead, and counts are late

**Found by** a model, [checking the clients' record](checking-the-race.md).

**How it shows.** The leader of three proxies shared a core with 15 busy loops for 30 s, from 18 s after the first report. Two epochs took 15.8 and 16.2 s from sending to counting. Nothing was lost.
A follower that was starved alike cost nothing: 11.5 s.

**Cause, from the logs.** A stand-in offered each release 2.4 and 3.5 s after its epoch's end. It was then 3.4 and 2.7 s until it could be counted. Only the leader commits and publishes, and it never stood aside.

**Cause.** The leader had to find itself slow, for 50 of its own ticks. Starved, it ran about one a second. Raft's threads need so little that its heartbeats went on, so nobody was elected.
With a thirtieth of a core, a stand-in's release waited 5.6 s to be committed, and a report took 19.6 s.

**Fix.** The others judge. Each voter's heartbeat names the leader if it finds that one slow or gone. Once most do, the first of them calls an election, as if the leader had handed over (`LeaderWatch`).

| The leader, of three proxies | Before | After |
|---|---|---|
| Beside 15 busy loops | 14.9 and 16.2 s | 12.4 to 13.0 s, in three faults |
| Beside 29 | 19.6 s | 13.0 and 13.2 s |
| Links 450 ms slower | 14.2 s | 12.9 and 13.0 s |

**What did not work.**

- Asking that no round trip was quick for a second, as the leader's own rule did. A thin leader's queues show only at its own end, and five cases of `SlowNodeTest` were late. The mean of the slower end serves alone.
- Taking the lead whenever the rule held. After a leader's death on busy cores, two successors in turn were found slow, and an epoch took 24.5 s. So a slow leader now stays while another site is down.

**Not built.** A leader could hand over once a stand-in has sealed for it. That epoch is late by then, and the hand-over needs the starved process too.

**Tests.** `SlowLeaderTest` and `RolesTest`. On real processes: `checker/record/record.py --scale 0.5 starve:leader:29@0.9+22`.

**Cost.** A leader whose loop stands still for about a second loses the lead, unless the cluster is shedding for want of cores.
