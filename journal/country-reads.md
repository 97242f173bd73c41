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

## Sizes and times before 0.4.0

The simulated country is 1,000 km across, with 352,618 tiles in 256 partitions. An hour of history is extrapolated from the
growth over 12 and 6 epochs, since simulating it would take hours.

```sh
JAVA_OPTS=-Xmx8g ./study CountryBenchmark 100000000 12 /tmp/country-100
JAVA_OPTS=-Xmx8g ./study CountryBenchmark 400000000 6 /tmp/country-400
```

| | 100 million phones | Its largest partition | 400 million | Its largest partition |
|---|---|---|---|---|
| Objects in an epoch | 693,000 | 10,200 | 2,357,000 | 26,700 |
| An epoch's blocks | 1.6 MB | 22 KB | 5.3 MB | 57 KB |
| Its dual-space index | 5.7 MB | 71 KB | 18 MB | 180 KB |
| An hour of live history | 260 MB | 3.6 MB | 940 MB | 10 MB |
| Indexing an epoch | 21 ms | | 73 ms | |
| Adding it to history | 80 ms | | 310 ms | |
| A heat map of the whole country | 53 ms | | 260 ms | |

A gateway with 1 GB holds every partition for predictions at both sizes. The last hour lies in two spans, so it holds
about half of that or more at 100 million phones, and a seventh or more at 400 million.

A storage server holds 3/n of the partitions, where n is the number of servers, and keeps two spans of them in 2/7 of its heap.
With 12 servers that takes a heap of 0.5 GB at 100 million phones and 1.7 GB at 400 million. With less it stays within its bound, and rebuilds
the indexes that were asked about longest ago from its log.

A prediction of the next 15 minutes, with `people`, takes these microseconds. "By storage" keeps each partition's sums apart, encodes
them and adds them up again; it leaves out the calls.

| Area | Partitions | 100 million: in the gateway | By storage | 400 million: in the gateway | By storage |
|---|---|---|---|---|---|
| 300 × 200 m | 57 | 210 | 2,100 | 580 | 3,000 |
| 1 km square | 59 | 280 | 1,200 | 390 | 1,400 |
| 5 km square | 68 | 390 | 2,200 | 1,300 | 3,100 |
| Circle, radius 100 km | 256 | 34,000 | 39,000 | 40,000 | 73,000 |
| Whole country | 256 | 25,000 | 24,000 | 78,000 | 96,000 |

An area is swept once for each half degree of latitude within reach. That is 24 ms each, eight times, for a ragged region 300 km across with
2,000 vertices. Finding a position's cell takes 7 to 11 ns.

A prediction needs the partitions within reach of the fastest vector, in its window or in 15 minutes if that is more.

## Partitions and memory in release 0.7.0

### Partitions

A *partition* is a set of tiles, or of named places, and is the unit by which storage is spread. Squares of 64 cells a side are dealt out to the partitions
in a repeating pattern, counting from the equator and the prime meridian. So a small area meets few partitions, and a city is spread over many.

| Service area, at 100 m | Pattern | Partitions |
|---|---|---|
| Up to 2²¹ cells, about 145 km square | 4 × 4 | 16 to 31 |
| Up to 2²⁴ cells, about 410 km square | 8 × 8 | 16 to 79 |
| Larger | 16 × 16 | 16 to 271 |

[Other numbers](../docs/developers/formats.md) are for old data and named places.

### Who holds what

A gateway keeps the partitions that are asked about most, as far as they fit. Storage counts or predicts the others, and the answer is the same to the bit.

- The last hour's histories take up to a quarter of a gateway's heap.
- The newest epoch's index for predictions takes up to a sixteenth, and three times that with other epochs.
- A heat map fetches the partitions that the gateway lacks, 16 at a time.

### A country

These sizes are of a simulated country 1,000 km across, in 256 partitions. They were measured on a build between 0.3.0 and 0.4.0.
The hour is extrapolated from 12 and 6 epochs.

```sh
JAVA_OPTS=-Xmx8g ./study CountryBenchmark 100000000 12 /tmp/country-100
JAVA_OPTS=-Xmx8g ./study CountryBenchmark 400000000 6 /tmp/country-400
```

| | 100 million phones | 400 million |
|---|---|---|
| An epoch's blocks | 1.6 MB | 5.3 MB |
| Its index for predictions | 5.7 MB | 18 MB |
| An hour of live history | 260 MB | 940 MB |
| The heap for each of 12 storage servers | 0.5 GB | 1.7 GB |

Each of n storage servers holds 3/n of the partitions, and keeps two hours of them in 2/7 of its heap.
With a smaller heap it stays within that bound, and rebuilds indexes from its log when they are asked for.
A gateway with 1 GB holds every partition for predictions at both sizes.

The journal has the times of [past counts](history-segments.md#sizes-and-times-before-040),
[predictions](moving-object-index.md#times-by-shape-before-040) and [a country](#sizes-and-times-before-040).
