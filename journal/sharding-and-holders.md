# Who holds a report until its epoch is sealed

## The problem

A report waits up to 11 s in memory before it is cloaked. In that time one proxy may die, and the
report must still be counted, once. At 400,000 to 4 million reports a second, anything done per report
to copy, compare or recognise a resend is the main cost of the whole system.

## By phone or by place

The cloak needs density, which suggests giving each proxy a part of the city. But it needs only counts
per cell, and counts add up, so any split works. `ShardingBenchmark` (in `retired`) deals 4 million
phones both ways ten minutes into the stadium scenario. The split by place is into ranges of tiles
that were equally busy that morning.

| Proxies | Busiest / mean, by phone | By place | Phones that change proxy in one epoch, by place |
|---|---|---|---|
| 5 | 1.02 | 1.08 | 13,634 |
| 10 | 1.02 | 1.20 | 26,510 |
| 40 | 1.25 | 1.46 | 48,621 |

We expected the stadium to wreck the split by place. It doesn't: 60,000 people are 1.5% of the city,
and the evening commute shifts more load than they do. What decides it is the last column. A phone that
reports twice in an epoch from two sides of a boundary would be counted twice unless proxies compared
phones, and by phone that can't happen. With 128 shards, the split by phone gets lumpy at 40 proxies
(4 shards against 3.2); more shards would mean smaller parcels.

## Rows or parcels

The first sketch had any proxy split a feed's batch row by row, and holders keep a hash table by phone
with a row id in each entry. We moved the split into the feed library, which has to batch anyway. A
*parcel* is one feed's rows for one epoch and shard. Holders only append parcels; a resend is known by
the parcel's id, two holders compare a sum of ids, and a repair moves whole parcels. Rows are touched
three times: to reduce them, to find each phone's first row once the shard is frozen and fits in cache,
and to give verdicts. The price is that the keyed hash of a phone's name runs in the feed, outside the
servers' CPU figure.

Numbering a feed's parcels also seemed to give loss detection for nothing. [It did not](coverage.md).

## A shard map in the ledger, or none

The plan was a shard map with two fixed holders, changed by a ledger entry from a future epoch. Working
it through, it had three costs. From a holder's death until the new map applies (two to three epochs),
receipts rest on one copy. The lone holder then has to prove that it missed nothing, which needs a third
proxy as witness. And a proxy cut off from the ledger goes on using the old map.

So the map is only an order of preference. The proxy that takes a parcel keeps it and copies it to the
first other proxy in that order that answers, racing a substitute after 200 ms. The sealer asks *every*
proxy what it holds, and the fullest holder of each shard fetches the rest. A receipt always means two
copies, one lost proxy can't lose any, and there is nothing to agree on. The cost is that in the epoch
of a failure some shards are on three or four proxies and must be united. The fixed map was not built,
so this choice rests on the argument and on the simulation below, not on a race between the two.

## A fast feed and a slow one

Under the feed clock, time waits for the slowest feed. A faster one could fill the proxies with later epochs, so that the slow
one found no room, time never moved, and both were refused after 90 s: 95 of 270 reports in the test. Epochs beyond the
slowest feed's reach now get half the room, and a feed that waits for that reason waits without limit.

## Verdicts that survive the proxy

Pushing verdicts from the proxy that took the reports needs a second path for when it dies. Feeds pull
instead, so the path for faults is the only path. The ledger's decision names each shard's digest and
the released tiles. A holder's set only grows, so the decided set is a prefix of its list even after
later, losing attempts added to it, and either holder can prove the same verdicts.

## What the simulation found

`FaultSimulationTest` runs the real feed and proxy classes with a model ledger. With one proxy and one
storage server failing at a chosen step, it demands that no report is lost and none takes over 15 s.

- Seed 822: the leader crashed as it froze an epoch, restarted within 1.3 s, was elected again, and
  sealed before it had heard a pulse from one live peer. With its own memory gone, that was two holders
  missing, and a third of the reports were refused. Peers are now presumed up until they have had time
  to answer, and the sealer waits up to 3 s whenever a silent proxy and a restarted one could together
  have held the only copies.
- Seed 95 of the replay test: a new sealer counted a place's visitors before it had fetched the whole
  hour, so a closed window fell back to `visits` for good. It now fetches first.
- Seed 41: a position within 1 cm outside a place was counted in it, since feeds round down. Places now
  test the middle of the rounded unit.

After these, 4,000 seeds of each of the three scenarios pass.
