# Reading a country without holding it

## The problem

A gateway fetched all of the newest epoch for any prediction or heat map, and a busy one kept all of the last hour until it had 80 million
objects. Then it took no more, so it lacked just the newest epochs, which most questions need. A storage server had 80 MiB for
the indexes of open hours, on any machine.

`./study CountryBenchmark` gave the sizes. With the holdback they are smaller than a city's figures had suggested:

| | 100 million phones | 400 million |
|---|---|---|
| Objects in an epoch | 693,000 | 2,357,000 |
| Blocks and their dual-space index | 7.4 MB | 23 MB |
| An hour of live history, extrapolated | 260 MB | 940 MB |
| The largest of 256 partitions, for that hour | 3.6 MB | 10 MB |

So one epoch fits a gateway easily, the hour does not, and no single partition is too large for anything.

## The options

**Fetch only the partitions within reach.** This looked sufficient, and is not. The fastest vector goes 22 km in 15 minutes, and the pattern of partitions repeats,
so a hundred predictions around random phones need nearly everything, however the tiles are dealt out. At 100 million phones:

| Side of a partition's squares | The largest partition | One prediction's partitions | Their objects | Those of 100 predictions |
|---|---|---|---|---|
| **6.4 km** | 1.5% | 58 | 25% | 100% |
| 13 km | 3.4% | 18 | 10% | 100% |
| 26 km | 6.3% | 7 | 6% | 87% |
| 64 km | 9.9% | 3 | 4% | 78% |

Larger squares help a gateway that is asked once, and hardly a busy one. They also put a capital on a few proxies and servers. The squares stayed
at 6.4 km (`PartitionSquares` in `rivals` deals out the others).

**Always predict on storage.** A hedged read needs each partition's sums apart, since any of them may come from another server. That alone took
a 1 km square from 280 to 1,200 µs, before any call, and [the calls cost 1 to 3 ms more](newest-epoch.md).

**Both, by demand.** Chosen. `ResidentPartitions` counts the questions about each partition, forgets half of them in four minutes, and keeps
the most asked about that fit a share of the heap. A resident must be outdone twice over before it is replaced. Storage answers for the rest, with the
same code and the same integers. One instance serves predictions and another the last hour.

- A partition's size is known only once it has been fetched, so predictions take in 16 new ones at a time. A cold gateway's first
  questions about a country go mostly to storage.
- At first the last hour took in only partitions that had been asked about. A city's gateway then called storage for each new
  quarter, where it had called for none, and a test of that failed. With 16 partitions it takes them all.
- Heat maps need no call of their own. They add up, so the gateway fetches 16 partitions, adds them, and goes on.

Storage's caches became shares of its heap, and under `serve` the heap may grow with the machine. Open segments were bounded by their number, and
are now weighed, since a head grows with its partition's tiles.

## Not measured

The sizes and times are of the indexes alone, on one thread. Gateways with too little room were tested for exact answers and for their bounds, and
were not timed under load.
