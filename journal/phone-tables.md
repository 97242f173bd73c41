# Keeping each phone's last report

These tables have been replaced by [ones that are changed in place](tables-in-place.md). How they are named and who has them still holds.

## The problem

Real reports come 1 to 7 s late, on timers that wander, and one in eight is lost. Version 1 counted a report only in its own epoch, and so counted 61% of such a crowd, with
coverage 1. A phone's last report must stand for it for a while. That is state that outlives an epoch, on a path that had none, and it must meet four needs:

- Any attempt to seal may lose, and must then leave no trace.
- Either of two holders must be able to prove a verdict, and `duplicate` now depends on earlier epochs.
- A failover has about two seconds.
- Named places need a day of visits for each phone, and missing phones an hour.

## Options

| Option | Why not, or why |
|---|---|
| The feed carries its phones | A JSON request or a Kafka rebalance strands them, and a phone that changes feed is carried twice. |
| No table: scan the last four epochs' parcels | Four times the work in every epoch, 31 times at a carry of 5 minutes. It can't remember an hour. |
| A hash table on the tallier, changed in place; the standby keeps four epochs' parcels | The cheapest when nothing fails. But a losing attempt has already changed the table, a failover must first replay four epochs inside the deadline, and visits and missing phones need a second way to be copied. |
| **A sorted, immutable table; both holders make the next from the last and the decided parcels** | A scan is a pure function, so attempts, verdicts, visits and copying all follow from one rule: a table is named by its inputs, and the ledger records the name. It costs a second scan, off the deadline, and twice the table's memory for a moment. |

The standby's scan is the price that remains. It could be put off until a failover needs it, at the cost of the third option's replay.

## What it costs

`./study ScanBenchmark country 100000000` scans four shards of the rough country, with its 10,000 places. The machine was busy, so compare the columns only: the hash
table alone had taken 31 to 40 ns on an idle one.

| Version | A standby's scan, ns a phone | A tallier's | The hash table's updates alone |
|---|---|---|---|
| One counting sort over all reports; places found with JTS | 390 to 550 | 460 to 580 | 64 to 100 |
| Reports dealt into runs of 4,096, each sorted in the cache | 300 to 510 | 320 to 490 | 77 to 132 |
| Places found in flat tables | 244 to 375 | 332 to 423 | 75 to 107 |
| An 8 × 8 outline before each page of the bitmap of watched squares; not kept | 272 to 403 | 371 to 470 | 78 to 162 |
| That bitmap asked about 256 phones at a time | 251 to 349 | 354 to 466 | 124 to 159 |

The guess was that the sort would be the cost. It was a fifth at first, and a twentieth once it stayed in the cache; finding places was nearly half. The hash table's column has no
cell, place, verdict or tally in it.

Asking whether a phone is near any place then took 30% of a scan's profile. We blamed the size of the bitmap, but a smaller summary in front of it left that share as it was.
Asking in batches, so that the cache misses overlap, cut it to 10%. The machine was too busy for the times to confirm it.

## At 100 million phones

The rough country with 2,000 places, on five proxies on separate virtual machines, from a cold start. One run each.

| Proxies | Change | Result |
|---|---|---|
| 4 cores | | Collapse: an epoch took 45 s to seal. Eight scans at once starved the loop, proxies seemed silent, and each retry dealt the shards anew and scanned them again. |
| 8 cores | Scans on half of the cores; a retry keeps its tasks; shedding | Sealed in 3 to 9 s, with 20 to 50% shed. The heap grew from 1 to 1.9 GB, and touching each new part stopped the proxy for up to 1.5 s. |
| 8 cores, memory used before | A 3 GB heap from the start; places found in flat tables | Sealed in 3.3 to 3.7 s, with nothing shed, until the tallies' 2 s tripped the shedder: up to 11% around the leader's death. Pauses of up to 0.3 s. |

## Who has a table

The ledger names each shard's tallier and standby. A proxy copies a table if it is named, or if feeds send it that shard. The second half came from reasoning about health: a proxy
that has come back gets the shard's rows at once. If it had no table, the next epoch's would exist on one proxy alone, while `status` said that all was well.

The freeze carries the last decision. Otherwise a holder that is a moment behind the ledger would report an old table, and the sealer would take the shard's state for lost.

## What the simulation found

- Seed 33 of `FaultSimulationTest` gave verdicts after 30 s. A proxy lost its power and was back within the 0.7 s that mark it silent, so a call to it waited out all of its 20 s. The
  new path makes more calls, and so met it. Calls now fail when a peer's boot number changes.
- A replay of the same reports gives the same bytes, for cells and places, through any one failover in 300 seeds.
