# core-1: One proxy on a thin link stops all counting

**Found by** the `record` tester, a model.

## How it showed

155,000 phones, and one follower whose connections carried 60 kB/s for 125 s. No epoch was sealed until the link was mended. Four became gaps, 604,930 reports were lost and 1,509 counts failed.
Cutting the same proxy off altogether cost nothing.

## Cause

"Up" meant that heartbeats were answered, and they have a connection of their own. `tally` and `pull` waited on the other one, behind copies that its peers kept sending it, for 20 s an attempt.
The sealer then blamed the healthy tallier that had been pulling. A receipt means two holders, so it had never needed that proxy.

## Fix

A slow proxy is passed over like a dead one, unless that could lose something.

- **Who is slow.** An empty probe goes over the work's connection five times a second. A peer is slow while a round trip takes 300 ms, and three times that of most peers (`Slowness`). Its own word on its round trips counts too, since only it may see that its replies are late.
  A lag of over two ticks is remembered five times as long, up to 10 s, because a thin link drains as soon as it is spared.
- **Copies** go to it last. So do a feed's batches, for 10 s once it has been late twice. Without that the tester's run still lost 46 of 2.7 million reports. The last few were [near the end of their carry](bug-core-38-no-time-for-a-detour.md).
- **The sealer** leaves it out of the freeze, and gives an attempt up as soon as a tallier turns slow (`Attempts`). Holders stop waiting for a slow source.
- **If only one link is thin**, the sealer may see nothing. The talliers name the sources that they gave up on, and the next attempt leaves out the proxy that most of those links share.
- **If it is needed**, because another proxy has died or restarted too, the attempts turn patient and wait for it as before.
- A standby that could not fetch its tallier's parcels costs one more attempt. Otherwise the slow tallier would have the only phone table, and be needed in every later epoch.
- Fetching no longer counts as tally time, which could have made a healthy cluster shed.

`status` names a proxy that has been slow for over 12 s.

## Tests

`SlowNodeTest` throttles one node, or one link, to between 2% and 60% of the feed's load, at many moments of an epoch. Before the fix the worst run lost 80% of its reports.
Now none is lost, and the slowest verdict takes 13.2 s with a thin follower and 13.9 s with a thin leader, in virtual time (`-Dseeds=6`).

## Costs

- Each proxy makes twice as many calls when idle.
- Passing a proxy over moves its phone tables to others, as its death would. A pause now does that after about 400 ms, where it took 600.
- With a second fault, a slow proxy is still waited for, up to 45 s an epoch.
- Proxies' calls to each other changed, so they are upgraded together.

## What did not work

- Timing only the probe. A thin leader's own `freeze` calls, of 4 kB, held up its heartbeats while its other connection was idle. It never handed over, and every attempt failed. Both connections are timed now.
- Having feeds avoid a proxy after one late batch. As a split begins, proxies on both sides are late once, and `CoverageTest` found an epoch 0.6% too high after the change of route.
- Shunning for a fixed 30 s was not tried: one collection would have made the cluster unwell for that long.
