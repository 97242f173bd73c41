# core-17: A slow disk on the leader stops counting

**Found by** the `record1` tester, a model.

## How it showed

Each sync of the leader took 4.3 s, for 260 s. It kept the lead, and each epoch was 8 s later than the last. Four became gaps, and 75,809 reports were lost or `unknown`. The same disk on a follower cost nothing.

## Cause

Ratis commits nothing before the leader's own sync. A leader gave up only after 10 s without any, and its heartbeats stayed quick.

## Fix

A leader hands over once enough followers to commit have had an entry on their disks for half a second that it has not. That is a comparison, so a cluster whose disks are all slow keeps its leader, and so does one that can't commit without it.

A hand-over, for any reason, now starts at once. It used to wait up to a second for the next round of membership changes.

## Test

`SlowDiskTest` holds one member's syncs up, through Ratis's hook for tests.

## Costs

One slow sync on the leader now changes the leader. Syncs of just under half a second can still add about 1.5 s to an epoch.
