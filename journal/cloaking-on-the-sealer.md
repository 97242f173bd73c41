# Cloaking on the sealer, or shuffled across proxies

## The problem

Every epoch passes through one process, between its close and the 15 s promise. A tally was expected to
have nearly one entry per phone, so at tens of millions of phones the sealer would be the limit, and
tallies would have to be shuffled by tile range and cloaked on all proxies.

## What was measured

`SealingBenchmark` (in `retired`) cloaks one rush-hour epoch of Halvern both ways and checks that the
releases are equal. Times are CPU milliseconds of one thread on a busy AMD EPYC. "Shuffled" is the
slowest range plus the join, and leaves out the extra round of calls that a shuffle needs.

| Phones | Proxies | Objects | A holder's tally | All tallies, MB | On the sealer | Shuffled |
|---|---|---|---|---|---|---|
| 4,000,000 | 5 | 103,392 | 13 | 2.1 | 54 | 19 |
| 40,000,000 | 5 | 374,901 | 51 | 6.0 | 51 | 22 |
| 100,000,000 | 10 | 581,881 | 51 | 13.2 | 78 | 15 |

The guess was wrong: tallies saturate. Most phones are still and share a few hundred thousand cells, so
25 times the phones make 6 times the bytes. The cloak's time follows the grid more than the phones.

## The choice

The sealer cloaks alone. A shuffle would save 30 to 60 ms of a budget of 4 s. For that it would need a
round in which every proxy calls every other, which one more failure can spoil, and a second step for
the rest object when a range leaves fewer than k users over. The rival is in `retired` as `Shuffle`.

A service area with tens of times more occupied cells would change the answer.

## A country changed it

Tallies saturate in one city. With 25 cities they did not: the leader took in 100 MB of tallies, and its one thread cloaked for 0.8 to 1.2 s, which left no room for 400 million phones.
So version 2 shuffles. Holders keep their tallies by partition, and the sealer deals partitions out, one task for each 2.5 million phones. Both objections fell away:

- The new cloak needs nothing from another partition or from the epoch before. The rest object is all phones less all weights, so only a rest under k needs a second call.
- A failure in the extra round costs one more attempt, and that finds its tallies done. If attempts keep failing, the sealer cloaks alone, since it reaches every holder that it heard.

The plan was also for each proxy to keep its blocks on two sites, and for the ledger to commit only their digests. We kept the blocks in the ledger. With digests alone, two restarts between
the decision and publication leave a manifest whose blocks exist nowhere, so the ledger would need a second commit for each epoch, and a way to abandon one. And the blocks are small: the holdback
leaves 1.6 MB an epoch for 100 million phones, and their commit takes 40 to 80 ms. The leader still passes on every block, which a far larger load would change.
