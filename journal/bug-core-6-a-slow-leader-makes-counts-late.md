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
`SlowNodeTest.aNewLeaderThatIsBusyForAMomentMakesNoReportLate` is expected to fail: each proxy answers 200 ms late for the first 1.5 s in which it leads. Three lead in turn, and a report takes 15.4 s.
With hand-overs switched off it takes 13.5 s. That is no fix, since a new leader can't tell such a moment from links that stay slow, and with those it must go at once ([core-28](bug-core-28-the-lead-goes-to-a-slow-site-mate.md)).
In one `chaos` run (seed 7101), cold leaders stood aside in turn, at 138 ms against 6. The first fault then lost tables, and 4,576 reports were `unknown`.
A leader on 20 kB/s gave 14.4 s before the last change, and 12.9 s in one fault after it.

## What did not work

Weighing round trips by their length alone. A leader on a thin link then took 14.3 s in virtual time, where the ledger's own links cost nothing.
