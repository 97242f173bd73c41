# Why 100 million phones lost half an epoch

## The problem

On one idle machine, 0.3.0 held every gate at 100 million phones. On separate machines it did not: verdicts took up to 77 s with no fault, and
killing one proxy lost 47% of an epoch. The load is 25 copies of the city on five 4-core proxies, from a cold start, for 18 epochs. One proxy is
paused for 2 s, and later another is killed. The machines are virtual, and their tunnelled network uses their own cores.

Probes in the proxies showed a chain:

1. The serial collector copied held rows out of a small young space, and paused for 300 to 800 ms. Copies are hedged after 200 ms, so a quarter of the parcels went to a third holder.
2. Holders mended that scatter after the freeze, while the leader took in 100 MB of tallies. Pulses queued behind both.
3. The sealer dropped each proxy that had seemed silent until the next decision. It sealed without three that were alive.

## What each change gained

One run each, on a patched 0.3.0:

| Change | Copies hedged | Worst epoch counted | Slowest verdict |
|---|---|---|---|
| None | 21 to 26% | 42% | 57 s |
| Pulses on a connection of their own | 20 to 26% | 46% | 53 s |
| The sealer asks again a proxy that pulses | 16 to 25% | 55% | 60 s |
| G1, on a 7 GB heap touched at the start | 0.2 to 3.5% | 53%, after the kill | 18.5 s |
| That heap and the pulses' connection | 0.2 to 0.6% | 100% | 15.0 s |
| All three | 0.2 to 3.7% | 100% | 16.0 s |

A 7 GB heap can't be a default. So rows went off the heap instead, into slabs that are used again, and the collector stayed serial. These runs are on other machines of the same kind:

| Build | Faults | Worst epoch counted | Slowest verdict | Longest pause | Largest proxy |
|---|---|---|---|---|---|
| Slabs, the connection and the sealer's rule | pause | 97%, the second | 28.4 s | 366 ms | 2.7 GB |
| The same again, on memory that had been used | pause | 78%, the second | 26.1 s | | |
| And memory touched early | pause | 100% | 19.1 s | 370 ms | 2.8 GB |
| The same | pause; the leader killed as it tallies | 100% | 18.6 s | 287 ms | 2.9 GB |
| The same | pause; the leader killed in mid-epoch | 100% | 18.0 s | 382 ms | 2.8 GB |
| The same | pause; the leader killed at the freeze | 100% | 19.1 s | 307 ms | 3.1 GB |
| 0.3.0 | pause; the leader killed as it tallies | 46% | 70.9 s | 825 ms | 6.5 GB |

100% is of the reports that were not sparse, going by the feeds' totals: no epoch refused more than the others. The 15 s promise was missed on these machines, by up to 4 s in the
epochs with a fault. The longest pauses are halved, not gone.

## The wrong guess

We expected slabs to end the pauses. Usual young collections did fall to 5 ms. But those that promoted into memory that had never been
used still took 150 to 370 ms, in the first seal, when all code is cold too. The first attempts failed, each was tallied afresh, and the feeds fell behind.
A virtual machine there took 2.4 to 3.0 s to touch 512 MB for the first time, and 0.6 s the second. So a served proxy now touches a heap of up to 1 GB (3 GB in version 2) as it
starts, and makes slabs ahead of need, off the loop. The two were not tried apart.

## The sealer's rule

Doing without one proxy is free, since a receipt means two copies. Doing without two is not, so each must have been silent for 3 s, and any pulse starts that time again.
Every attempt asks every proxy. The last one to fail a tally is only moved to the back of the holders, and is still fetched from. Moving all that had failed
would hand whole shards to third holders that have a few parcels, just when the network is full.

One exception is left: 15 s before an epoch would become a gap, what is at hand is sealed. Part of an epoch is better than none.

The new timing also showed a hole in the old rule. If two of three proxies restart and the third is paused at the freeze, only the paused one knows that the others lost
parcels. We first counted every proxy younger than the epoch as in doubt. That made a new cluster wait 3 s for one silent proxy, and seed 360 missed the 15 s promise.
Pulses now say how long their sender has held reports.

## Healthy means that the next fault is safe

A proxy that restarts has lost its copies, and was called healthy at once. A second kill in the same epoch lost a third of it with three proxies. The survivor knows best: it is
not healthy while it holds an epoch that was opened before any peer restarted or left, or for 3 s after that epoch's verdicts are ready. That also holds under the feed clock, where
no fixed wait would do. Copying the parcels again would make the cluster healthy up to 10 s sooner, at the price of moving an epoch's rows just after a fault.
