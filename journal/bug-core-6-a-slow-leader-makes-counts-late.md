# core-6: A slow leader, or a rolling restart, makes counts late

**Found by** `chaos`, and at default settings by the `record` tester, a model.

## How it showed

With the leader's links 100 ms slower, a report took 22.8 s to count. With 2 s epochs, three fault runs took 8.6 to 9.5 s of the 7 allowed: a slow leader, a rolling restart, and a leader that was cut off.

## Cause

It was put down to the late hand-over, but most of it was [core-2](bug-core-2-a-distant-follower-makes-counts-late.md). Any slow, cut-off or restarted proxy scatters parcels, and they were fetched a shard to a round trip. `SlowLeaderTest` missed it, since it sent each epoch in one burst.

The sweeps found two more. A leader whose peers all seemed down compared itself with nobody, and stayed. And a thin link is slow only on and off, so it was never slow for 1.5 s on end.

## Fix

- Paged pulls.
- The leader's round trips now count peers that it only hears late, and both of its connections to each.
- Slowness adds up, and faster the worse it is: 200 ms are borne for about 3 s, and 500 ms for half a second. It also hands over as soon as most peers find it [slow](bug-core-1-a-thin-link-stops-counting.md).
- It may do so again after 10 s, where it waited a minute, and the hand-over [starts at once](bug-core-17-a-slow-disk-on-the-leader.md).

## Tests

`SlowNodeTest` sweeps the leader's delay and bandwidth in virtual time. `SlowLeaderTest` is stricter than it has been: it sends from the moment that the links slow, and a leader must sit out 2 s of slowness.
A `chaos` run with 10 s epochs, through slow and thin links, a rolling restart and faults in quick succession, kept to 15 s. That was one run, so it is not yet a test in CI.

## Costs

A leader that is often busy for a moment now hands over from time to time, since its moments add up. It is then passed over for 3 s, so if an epoch is sealed meanwhile, its phone tables are copied.

## How close it is

On real processes, with five proxies in sites 25 ms apart, a leader, its site or a follower that was 60 to 500 ms slower, or a leader on 10 kB/s, gave 12.2 to 14.0 s in 14 faults.

In virtual time, such a leader with 14 kB/s a connection was still past `SlowNodeTest`'s 14 s in 3 of the seeds 100 to 139, with 14.8 s at worst. Its links showed as thin only once it sealed.
It then blamed one peer after another, and its successor gave it a share of the tally. Now a slow leader hands over as soon as an attempt fails, and its heartbeats say for 3 s that it is slow.
The worst of those seeds takes 13.0 s (`norDoesALeaderWhoseLinksAreOnlyJustTooThin`).

With five proxies 8 ms apart, a leader's site that was killed or paused at the freeze gave 12.2 to 13.0 s in four faults, of which the election was under 0.9 s. On shared cores such faults have given 13.0 to 14.7 s.
One gave 18.5 s, on six cores that had nothing to spare while the site's four nodes started. Two new leaders in turn took their own lack of CPU for slow links, and handed over before they had sealed. The `v-core` tester, a model, saw 17.7 s and seven hand-overs once, also on shared cores.
`SlowNodeTest.aNewLeaderThatIsBusyForAMomentMakesNoReportLate` failed: each proxy answers 200 ms late for the first 1.5 s in which it leads. Three lead in turn, and a report takes 15.4 s.
With hand-overs switched off it takes 13.5 s. That is no fix, since a new leader can't tell such a moment from links that stay slow, and with those it must go at once ([core-28](bug-core-28-the-lead-goes-to-a-slow-site-mate.md)).
In one `chaos` run (seed 7101), cold leaders stood aside in turn, at 138 ms against 6. The first fault then lost tables, and 4,576 reports were `unknown`.
A leader on 20 kB/s gave 14.4 s before the last change, and 12.9 s in one fault after it.

## What did not work

Weighing round trips by their length alone. A leader on a thin link then took 14.3 s in virtual time, where the ledger's own links cost nothing.

## Tables lost among cold proxies

All of the above is 0.4.0, whose detectors [have since been replaced](racing.md).

**Cause.** The hand-overs were only the trigger. An epoch could be decided while one proxy alone could make some of its tables, though no proxy had failed.

1. A leader that stood aside said that it was slow, and any proxy whose pings lagged was found so. It was left out of the freeze, and a proxy without its tables stood by in its place.
2. That standby was to fetch the old tables from it ([core-39](bug-core-39-a-leader-with-one-bad-link.md)), but it did not ask a proxy that was slow. It fell back on copying the new tables from the tallier, one to a round trip.
3. Its parcels were waited for 700 ms, and then the epoch was decided without a look at whether they were the tallier's.
4. If the tallier then restarted, the next sealer found no table in any inventory, and scanned from nothing, even while a standby was making it.

**Fix.** Nobody is left out for its pings. No epoch is decided before a second proxy has the tallied parcels, unless two attempts have failed. A standby that lacks the old tables fetches them for as long as their holder lives,
small ones side by side, in a race with the copy. Its inventory says so, and the sealer waits for it.

**Test.** `ColdStartTest` starves one proxy after another for up to 2 s, and kills, restarts or pauses one at a random moment. 0.4.0 lost phones in 17 of 300 runs, up to 16% of an epoch. Now none of them does.

On real processes the loss needed saturated cores: 0.4.0 passed 13 short runs of seeds 7101 and 7106 on two or three cores of their own. With two clusters on three cores, its ledgers show 4 and 21 tables lost, one run for each seed, before the first round, at about the time that a run pauses each node in turn to copy its disk.
The new code lost none there, though seed 7101 broke the promises of time and service on both. Alone on three cores, both seeds pass `chaos --cold-start --duration 70s`.

**Cost.** A decision waits for the standby's parcels, while the epoch is being cloaked. If a holder is dead, its shards still have one holder until their tables are copied, and `status --check` fails until then.

## What is left

On five cores with seven busy loops and 4 million phones, each proxy gets about a quarter of a core, and a count takes 12.8 to 14.3 s with no fault. The leader's death at the freeze made that 15.2, 14.4 and 14.5 s in the last run, from 20 to 28 s. Nothing is lost.
No work is thrown away any more. This is one kill of an earlier run, which gave 16.1 to 16.7 s in four, in seconds after the close:

| Step | Ends at | It takes, with no fault |
|---|---|---|
| A stand-in freezes | 0.7 | |
| All is tallied | 1.9 | 1.1 |
| A leader is elected | 2.7 | |
| The release is ready | 3.1 | 0.35 |
| It is committed | 4.6 | 0.2 |
| Storage has it | 6.0 | 0.5 |

The election, the new leader's first commit and its first publishing all run on cold code, and the compilers take a third of each process's share meanwhile. The next things to try are to have followers rehearse signing and publishing,
and to give the compilers a lower priority. Since that run, a new leader keeps a stand-in's offer until it may decide, and starts no attempt of its own beside it.

## Cold code

With class loading logged, one kill took 19.0 s on a busier machine. The four other proxies each loaded 400 to 630 classes in those seconds, mostly lambdas of the sealing, the sources' rules and publishing.
Ratis also dialled the other followers only then, so its first votes waited for TLS handshakes.

- Each proxy now joins the sealing and publishing of the first epoch that it sees, as a stand-in would.
- Followers ask each other every second for a pre-vote that is always refused, which keeps those connections open.
- Voters that find the leader gone [call the election at once](bug-core-47-a-starved-leader-commits-late.md).

Rehearsing in turn, one proxy an epoch, came first. The two epochs in which a cold proxy rehearsed on busy cores took 16.7 and 17.7 s. In the first epoch the leader is as cold, so nobody waits for the others.

**It is still open.** These are all the runs of the script. The machine's load average was 50 to 140 on 32 cores, and builds sometimes shared the script's five, so they can't tell what each change gained.

| Code | Slowest with no fault, s | After each kill |
|---|---|---|
| Before | 13.1; 15.1 in a run with no kill | 19.0 |
| Rehearsals in turn | 17.7 | 13.6, 13.6 |
| One rehearsal; a slow successor loses the lead | 14.1; 17.4 | 24.5, 13.8; 17.6, 18.9. The second run shed 850,000 reports. |
| The successor stays | 15.7; 17.4 | 15.5, 17.0; 15.2, 13.9 |

The quickest kills came after two rehearsals on each proxy, so one may be too few. With no fault, the slowest epoch was mostly the fourth, as the busy loops start. Whether these changes made it slower needs a quiet machine.

## After the take-over and the rehearsal

Two runs on 90749f93, on five cores of their own while fault runs used the others: 16.2 s before any fault, then 14.4 and 17.1 s after the kills; and 13.5 s, then 19.2 and 13.9 s. Nothing was lost. A third was stopped before it gave figures.
1e79a74b had taken 14.4 to 15.2 s. So those changes may have made it worse; the two commits have not been run in turn.

## Old and new in turn

The script ran on five cores of its own. Each figure is the slowest count around one kill, in seconds.

| Code | With no fault | First kill | Second kill |
|---|---|---|---|
| 3a118e66 | 15.7 | 18.0 | 17.9 |
| 1e79a74b | 14.2 | 16.7 | 15.1 |
| 3a118e66 | 13.3 | 15.0 | 17.1 |
| The same, with the compilers at nice 10 | 15.5 | 14.1 | 15.0 |

So the old code misses too, and the runs differ by as much as the commits do. The new code may be a second worse.

`perf` showed no wait in the failover, only a lack of CPU. Each proxy had a quarter to a third of a core. Its two compilers took 35 to 40% of that, and the thread that the epoch waited for about a quarter.
So a proxy's compilers now run at nice 10. They still get all of its share while it is otherwise idle. Without root, the JVM logs a warning about that flag, though lowering a priority needs no permission.

Nice 10 [starved a country's scans of compiled code](country-on-eight-cores.md#the-jvm), so it became 4. With that and the tables changed in place, one run gave 13.9 s with no fault, and 16.8 and 16.3 s for the two kills.
Every other epoch took at most 12.5 s, and nothing was lost. **It is still open.**

## A split vote

With each step logged, three kills took 15.3, 13.4 and 15.0 s. A stand-in had the release ready within 2.2 s of the close. The rest was the new leader's.

| Cause | Fix |
|---|---|
| Voters find the leader gone at different moments, so two took themselves for the first, and both stood, in two kills of two. | Only the first live voter stands (`SlowLeaderTest`). |
| Before it may decide, a new leader verified and decoded the same manifest and catalog once for each storage server. That step took 0.7 s. | Once for equal bytes. |
| It dialled the dead leader ten times in a row. | Twice, and then every 200 ms. |

They were not run apart, and the scans became faster meanwhile. The script then passed three times of three: 14.6 and 14.5 s, 13.4 and 14.9, and 14.7 and 13.4. Verdicts took up to 15.7 s.

**It stays open,** since that is no margin. Ratis's own timer often fires before the voters agree, and an election then takes up to 2.8 s. The winner loads about 300 classes in its first second.

## A test that shows it

`BusyFailoverTest` runs each simulated proxy for a quarter of the time, with the tally's 1.1 s and the election's 2.8 s from above. A report is stored after 12.8 s with no fault.
If the leader dies 1.1 s after the close, it takes 15.2 s, and that case is expected to fail. The election's length is given, so a quicker election must be measured on real processes, and then put into the test.

## Copying tables later

After a leader's death, other proxies begin to copy its shards' tables at the decision, just as the new leader publishes on the same cores. So one attempt began no copy for 1.5 s after a decision.
Five proxies, four servers and two gateways shared two cores with three busy loops. They had 1.6 million phones, and the leader was killed at the freeze. Each figure is one run's slowest verdict, in seconds.

| Code | The epoch before | The epoch of the kill |
|---|---|---|
| As it is | 12.8, 12.8, 12.7, 13.0 | 15.1, 14.5, 14.4, 14.5 |
| Copies wait | 13.4, 12.9, 13.5 | 14.7, 14.2, 13.6 |

**It was not kept.** The runs overlap, and it leaves tables with one holder for longer, which is what [core-58](bug-core-58-a-short-pause-stops-sealing.md) turned on.
In the first run, the stand-in's release took 1.6 s, a leader was ready 0.6 s later, and the verdicts took 1.9 s more. So a quicker election alone would gain little.
Two more kills in that run came while the last victim was still starting, which is beyond the budget. They took 19.3 and 16.9 s.

## Learning of the death at once

A proxy now sends a heartbeat [as soon as a link closes](moving-tables.md). `bench --rough --phones 4000000` ran on five cores with seven busy loops, with `2b1bc60b` beside it on five others. Each figure is a run's slowest report, in seconds.

| Code | Two runs | A third, on a host with five times as much work as cores |
|---|---|---|
| `2b1bc60b` | 14.1, 13.7 | 26.5 |
| With that, and quicker scans and cloaks | 13.2, 13.9 | 23.7 |

The election was called 0.4 to 0.6 s after the close in both. On busy cores a killed process takes about that long to close its links, it seems, so the heartbeat gains little there.
No election held an epoch up: the tally, the cloak and publishing took the time. **It stays open,** since the marked test's election of 2.8 s was not shown to be gone, and these runs differ by as much as the builds do.
