# Race the work, and don't judge the node

## The problem

The sealer had 4 s, and one chosen tallier for each shard. To escape a slow proxy it first had to convict it, by its round trips, and then begin again without it. That went wrong in three ways.

- A proxy with quick pings and slow scans was never convicted ([core-45](bug-core-45-a-follower-with-slow-tallies.md)).
- A proxy that was cold or busy for a moment was. It lost its place as a holder, and the next fault lost phone tables ([core-6](bug-core-6-a-slow-leader-makes-counts-late.md)).
- Only the leader sealed, and a busy leader handed over. Its successor scanned the epoch again, on cold code. With three proxies on one core, that came to 14 hand-overs a minute, and each shard was scanned two or three times.

## The rule

Scans are pure, tables are named by their inputs, and the ledger keeps the first release. So late work can simply be asked of someone else too.

**Late** has one meaning (`Stragglers`): all sites but one are done, and that one has had half as long again, and at least 300 ms. It is the fault budget, put as a timer. It is also the budget for hedges,
since nobody is late while two sites are at work. It serves for the freeze, for fetching parcels and tallies, and for the tallies themselves.

| Step | Before | Now |
|---|---|---|
| Freeze | Proxies with slow pings were left out | All are asked. A late one is not waited for, if nothing can be lost by that. Its answer still counts when it comes. |
| Tally | The attempt failed when a tallier turned slow or silent | A second attempt gives the late proxy's shards to their standbys, and both go on (`TallyRace`). A call fails only after 3 s of silence. |
| Second holder | It fetched from the same sources, was given 700 ms, and was hoped to have the same parcels | It shows that it has the tallied digest, or fetches exactly that set. If it is late, a third proxy does (`Standbys`). |
| A cut between two holders | A further attempt, with a relay that the sealer remembered | The failed fetch is made through the sealer |
| Cloak | On the leader, and one more proxy for each 2.5 million phones | From 200,000 phones, each proxy has a fixed share, and remembers the result |
| No leader | Nothing happened | A stand-in goes on (`StandInTurn`) |
| A new sealer | Dealt the shards afresh, so that no task had its old name | Inventories list the tallies that have begun, and the plan keeps them |

A hedge is nearly free. The standby would have scanned those shards after the decision, and the loser's scan becomes its own standby scan. So a slow proxy stays a holder, and is asked first in every epoch.
The sealer remembers only that it was late, to start the hedge at once, and for `status`. A proxy whose chain of scans is 30 s behind starts no more, and copies its tables.

## Why two sealers are safe

The first sketch let a stand-in append to the ledger. That would have been wrong. A leader asks storage after each election, because voters with old disks may have elected it, and storage may hold a cloak of an epoch that the ledger has lost.
A follower has asked nobody, and its append is forwarded to whoever leads. So a stand-in *offers* its release to the leader (`Proposer`), which applies its own checks, and compares the parent's digest and the catalog's version.
What may be appended is therefore just what could be before, and only `Publisher` sends anything out.

A stand-in may also be on the small side of a split, and its short release could win as the split heals. So it never gives up on a holder or a table. It makes a release that loses nothing, or none.

A losing attempt leaves scans, which are dropped with the epoch, and parcels that were fetched. A holder's set only grows, so the decided set is still a prefix of it, or a subset that the tallier has listed.

Each of these rules has a test in `StandInTest`, which failed when the rule was taken out.

## What each change gave

`core45_slow_follower.py` and `core6_leader_death.py` are testers' scripts, with 4 million rough phones. The machine was busy with other work in all runs. Each row is one run, and adds to the one above.

| One follower of three shares a core with 7, 10 and 5 busy loops | Shed | Slowest verdict | `status --check` |
|---|---|---|---|
| 0.4.0 | 39 to 48% | | passes |
| Hedged tallies, with 0.4.0's shedder | nothing | 13.5 s | fails each time |
| All of this entry, and shedding by pace | nothing | 14.1 s | fails each time |

| The leader of five is killed three times, on five cores with seven busy loops | Slowest to countable, s | Hand-overs |
|---|---|---|
| 0.4.0 | 20 to 28 | |
| Hedges and stand-ins, with the old hand-over rule | 22.4, 15.3, 13.3 | 12 |
| The lag as a mean of 3 s | 20.5, 16.5, 13.6 | 2 or more |
| A shared cloak, and a leader that is only busy stays | 16.6, 16.7, 16.1 | none |
| A new leader keeps a stand-in's offer; also the new rules for sources and overload | 15.2, 14.4, 14.5 | none |

We expected the stand-ins to be most of it. They were not, since the time went elsewhere. A stand-in's cloak took 2 to 4.3 s where the old leader's had taken a fraction of that, as it had never run there, and up to six attempts cloaked at once.
Shared out, a cloak is 15 ms of CPU on each proxy. And one hand-over under such load left the ledger without a leader for 2.5 s. What is left is in [core-6](bug-core-6-a-slow-leader-makes-counts-late.md#what-is-left).

## The detectors

| Deleted | What does its job |
|---|---|
| `Slowness`, and passing over by the sealer, the holders and the table copier | `Stragglers` |
| `Slowness` in the choice of a parcel's second holder | That holder's own overdue copies |
| A leader's word that it is slow, and its hand-over after a failed attempt | Its own tallies are hedged like any other's |
| The hand-over of a leader that misses two sites | It holds back, and a stand-in seals |
| `SlowLeaderDetector`, `OwnSlowness`, and gossip of who finds whom slow | One number that each proxy states, its *lag* (`SlowLinks`) |

Round trips still decide three things that can't be raced: who commits, which proxy a JSON client uses, and the operator's warning. A slow link delays every call, and a busy process answers some at once.
So a leader handed over early only if no round trip was quick for a second, and otherwise after 10 s. [The voters now take the lead from it](bug-core-47-a-starved-leader-commits-late.md). The ledger's own rule for a slow disk stays, and so does the one for a new leader that can't reach storage.

The sealer's detectors went first, and the script above was run. The rest went together, and not one at a time as planned. The sweep below was run after that.

Counting the `static final` durations and tick counts, `proxy`, `client` and `ledger` had 79, 22 and 21. This change removed 19 from `proxy`, and added 17, of which 8 are in `SlowLinks`.
That is far less than we had hoped. What changed is what they decide: the choice of talliers and standbys went by a dozen of them, and now goes by one.

### A second pass

Other work had brought the count to 127. This is the method:

```sh
grep -rE 'static final (Duration|TimeDuration|(long|int|double) \w*(MILLIS|SECONDS|TICKS|NANOS|_MS))' {proxy,client,ledger}/src/main | wc -l
```

Seven went. Other features added four meanwhile, so it stands at 124. Each row was followed by the tests that concern it, and all by the sweep.

| Deleted | What does its job |
|---|---|
| The limit on round trips for JSON | The request's own progress ([core-46](bug-core-46-json-through-a-thin-proxy.md)) |
| A leader's two measures of its own slowness, for 1 s and for 10 s | The voters' mean round trip |
| The ledger's ping, and its timeout | A pre-vote that is always refused |
| The 10 s for which a partly cut leader held back | It waits for holders that another voter reaches, as for any that show life |
| The cap on a round trip, and a heartbeat's timeout | The limits for silence and for lost contact |

Three were switched off, and stay. Without a feed's two more seconds for verdicts, 90 of `SlowReplayTest`'s 240 reports were `unknown`. Without `ThinLinks`, `status` passes before a failover that makes reports late. Without a feed's memory of late proxies, no report was late, but the feed goes on filling a thin link.
The overdue copies, the early hedge and a rebuild's head start were not tried.

An early form of [the rehearsal](bug-core-6-a-slow-leader-makes-counts-late.md#cold-code) showed a hole. Two proxies that were cut from the leader could both stand in, and so keep out the one that could have offered its release. The leader then sealed without their shards. Such sealers no longer count (`PartlyCutLeaderTest`).

## The sweep

`checker/record/record.py --scale 0.5`, on three cores, with each fault striking as an epoch closed. No report was lost, and no promise broken. The times are from sending to counting, in seconds.

| Fault | Three proxies: leader | Follower | Five, in sites 12 ms apart: leader | Follower |
|---|---|---|---|---|
| Links 60 to 140 ms slower, each way | 12.1, 13.9 | 12.0 | 13.0 | |
| 190 to 250 ms | 14.2 | | | 12.3; its site 13.0 |
| 450 ms | 14.2 | 12.9 | 14.7; its site 14.7 | |
| 10 or 20 kB/s | 12.9 | 13.5 | 13.4, 13.4 | 14.2 |
| Runs for 40 ms, and stops for 150 to 400 | 13.1, 12.3 | 11.3, 11.4 | 14.2 | 12.4 |
| All proxies run for 40 ms, and stop for 150 | 11.4 | | 12.7 | |

**The cost** is in the third row. 0.4.0 gave 14.0 s at worst in a like sweep, since its leader went after half a second. It now waits a second to be sure.

Six faults were run again on the final code, with five proxies. Nothing was lost, but some JSON reports took 15.1 s ([core-46](bug-core-46-json-through-a-thin-proxy.md)).

After the second pass, 18 faults on three proxies gave 11.8 to 13.9 s. They include a leader or a follower beside 7 to 29 busy loops, and all proxies on one core beside 5.
On five proxies, 12 faults gave up to 13.8 s, but for [8 JSON reports](bug-core-46-json-through-a-thin-proxy.md). With that fixed, the first eight faults gave 13.0 to 14.5 s.
`status --check` often passed while one proxy was beside 7 or 15 loops, under that light load.

## What did not work

- **Counting a timeout as lateness.** In a tenfold overload one tally passed the call's 20 s, so the next attempt hedged at once, and the extra scans cut the share to a third. Only a refusal counts now.
- **Deciding when no standby could fetch the parcels.** That was meant for standbys that are down. The `record` tester, a model, killed the tallier just after it had handed out its tallies, and in 4 of 600 seeded faults that alone lost tables.
  Now the attempt fails. Only the third may leave a tallier as the one holder, and only if it answers that it still has the parcels (`TwoHoldersTest`).
- **Bounding only the scans that wait for their tables.** The same tester showed that a slow proxy copies its tables, and so took on ever more: 2,825 s of scans after 20 minutes, each with its rows. Now it owes under a minute.
  One bound on all scans would refuse tallies in any overload, so only an overdue tally holds a tally back.
- **Rebuilding tables one at a time.** 2 of 300 cold starts still lost some. Small tables are now fetched side by side.
- **Sharing the cloak out** made a thin link between two followers hold the epoch up, where only the leader's links had mattered. A late fetch now also goes through a third proxy (`SharedCloakTest`).
- Without `Slowness`, a thin proxy was less congested, and a feed went on sending through it. The feed had noticed a late batch only if its own answer ended the silence. Any answer does now.

## Not built

- **Always asking both holders.** It needs no timer, but doubles the work between the close and the decision.
- **A different sealer for each epoch,** which would keep all code warm. Elections and commits would still be cold.

## Each case in release 0.5.0

Under 200,000 phones the sealer cloaks every partition itself. While all proxies shed for want of CPU, work is late after 3 s at the least, not 300 ms.

| What is late | What happens |
|---|---|
| A proxy's answer to the freeze, or its parcels | Sealing goes on without them. A receipt means two sites, so nothing is lost. If another proxy is down or has restarted, it waits. |
| A tally | The shards' standbys tally them too, which they would have scanned anyway. The first release to be ready wins. |
| A standby's copy of the parcels | A third proxy fetches them too. If it is first, it is the standby, and makes the phone table from the old standby's last one. |
| A proxy's verdicts | It asks the other holders for them. |
| The release | Another proxy stands in as sealer: at once if no leader is up, or else after 1 s without work. It joins the tallies and cloaks that are under way. |

A stand-in hands its release to the leader, which checks it as it would its own. It never gives up on a holder; only the leader does.
Each proxy stands in once after it starts, so that a failover finds that code loaded.
An attempt that loses changes nothing, and never leaves the trusted side.

| Failure | What happens |
|---|---|
| A proxy dies or pauses | Feeds turn to another within 300 ms, and its peers give their copies to a substitute within 200 ms; a replay waits eight times as long. Nothing with a receipt is lost. |
| A proxy is short of CPU | Others win its tallies, and nothing is shed for it. `status` names it once it has been late for 10 s. |
| A proxy's links are slow | Others win its work and take its copies. It answers JSON with 503 in time for the client to try another. `status` names it after 4 s of round trips over 200 ms. Each limit holds only at three times the others' round trips. |
| A proxy's links are too thin to stand in for another | `status` names it within about 15 s. Where copies don't show what a link carries, as when it is long, it is measured with padding, and a good result stands for a minute. |
| The leader is slow to commit | Another voter takes the lead, once most of them find its round trips over 150 ms for the last 3 s on average, and three times their own. That takes 1 to 3 s, and is left out while the cores are overloaded or another site is down. It hands over itself when a sync takes half a second longer than on a majority. |
| A follower's or a storage server's disk is slow | Nothing waits for it. Once three writes in a row have taken over 0.4 s, `status` names it, since the next failure would. |
| A storage server's links are slow | Nothing waits for it. Once its round trips have taken over 0.5 s for 8 s, `status` names it. |
| One link between two proxies is cut | Parcels go round it, through the sealer. If it is the leader's own link, a third proxy stands by for the one that it can't reach. |
| A follower can't reach a storage server, or another voter's ledger port | Nothing needs that link until the leader fails. `status` names it after about 10 s. |
| Both holders of a shard are lost | Once both have been silent for 3 s (30 s under the feed clock), the epoch is released without their reports and phone table, and no area is [complete](../docs/reference/coverage.md) for a carry. Different visitors are counted afresh from then. A holder that shows any sign of life, or is remaking the table, is waited for, until 15 s before the epoch would become a gap. |
| The leader can't reach proxies of two sites, and another voter can | That one stands in, and the leader waits for it. |
| A proxy restarts | It copies its shards' tables and recent verdicts from their other holders. The cluster is healthy once it has, and the open epoch is published. |

## The thresholds in release 0.7.0

When one proxy's work is late, the sealer asks another proxy for it too, and takes the first result. The losing attempt never leaves the trusted side.
Work is *late* when every other site is done, and the last has had half as long again, and at least 300 ms.
While two sites are still at work nobody is late, so an overload adds no work.
A holder that is passed over for a moment gets its parcels afterwards, before the close.

If the release itself is late, another proxy stands in as sealer. It does so at once if no leader is up, and otherwise once no follower has had work for 1 s.
Another proxy also publishes a release that has waited 1 s, unless its publisher is only waiting for storage's disks.

No failure feeds itself: messages, retries and hedges have [bounds that a backlog can't raise](no-failure-feeds-itself.md#every-bound).
So the cluster is on time again within a minute of an overload or a stall, by itself.
