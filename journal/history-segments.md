# History as changes to subtree sums

## The problem

An hour of 4 million phones is 37 million objects, or 79 MB of blocks. History must take at most 1.25 bytes an object with
its roll-ups, answer by an area's outline rather than its contents, give back its blocks exactly, and take blocks in any order.

## The design

- **Changes, not values.** Weights are multiples of k and mostly stay put. A series is a byte for each change, and a question
  adds change × share into an array that it integrates once. Nothing is unpacked first.
- **Roll-ups in place of data.** A region's subtree sum is stored instead of its still weight, which subtraction gives back.
  So roll-ups add no second copy of anything.
- **Slots in order of arrival.** A late block would have to be spliced into every series. Instead a live history numbers
  epochs as they come and maps them back when it answers. Compaction sorts them, and both forms share one query.
- **Moving classes stay apart**, because `visits` needs them. They are read only for regions on the outline.

## What was measured

`HistoryBenchmark`, one rush hour of 4 million phones. "Noisy" adds a fresh error of 20 m (one standard deviation, each axis)
to every report, since the simulator's own is only 4 m. Times are CPU microseconds on a busy machine, with no piece cached.

| Pieces | Bytes an object | Noisy | 300 × 200 m, 20 minutes | 5 km, an hour | Compacting |
|---|---|---|---|---|---|
| zlib, default | 0.180 | | 468 | 5,077 | 1.8 s |
| zlib, Huffman only | 0.189 | 0.236 | 429 | 4,436 | 0.6 s |
| zlib, stored | 0.345 | 0.447 | 108 | 1,325 | 0.6 s |
| **No zlib** | 0.344 | | 42 | 520 | 0.6 s |

With 100,000 phones, Huffman-only segments were 0.153 bytes an object, so small cities pay no penalty.

The guess was that the bare format would be over budget, because moving objects flicker in and out, and the first version
compressed its pieces. It was under a third of the budget. Inflating was most of an uncached question, and most of 92 days
is uncached, so zlib went. That costs 28 GB a copy for 92 days, in place of 15.

An hour's sum for a 5 km square takes 147 µs and a whole-city hour 1.2 ms, which is 25 ms for that district's week and 29 ms
for the city's day, before files and calls.

## Visits

`visits` is those present at the start plus the flow across the boundary. It was compared with true entries over 20 minutes
of the rush, for squares centred on random phones that held 500 or more people:

| Side | Squares | Median error | Median bias | Bias if GPS flicker counts as entries |
|---|---|---|---|---|
| 250 m | 23 | 39% | +9% | −51% |
| 500 m | 44 | 29% | −4% | −38% |
| 1 km | 55 | 11% | −6% | −33% |
| 2 km | 60 | 4% | −2% | −25% |
| 5 km | 60 | 2% | −2% | −16% |

True entries here use exact positions. The last column uses reported ones, by which a still phone near the edge enters again
and again; stored vectors can't show that, and it is no visit. Under 1 km the aim of 15% is missed. The error there is spread,
not bias, so no factor mends it. The likely cause is that movers' regions are larger than the area, and do not say whether
a road runs through it or beside it. Named places exist for such areas.

## Sizes and times before 0.4.0

These are for Halvern's evening rush, with areas centred on random phones. Times are one thread's CPU microseconds,
with the optimizing compiler, which storage servers do without. They include
decoding the area but not HTTP, calls or files. They were taken on a 32-core AMD EPYC with more runnable
threads than cores, and differ by up to a factor of two between runs.

```sh
./study HistoryBenchmark 4000000 /tmp/halvern-hour
```

### Size

At 4 million phones an epoch has 103,000 objects.

| Form | Bytes an object | An hour of the city | Bytes a phone-day |
|---|---|---|---|
| Blocks | 2.14 | 79 MB | 474 |
| Live history (heap, estimated from its arrays) | 0.64 | 24 MB | |
| Segments, roll-ups included | [measured in storage](earlier-comparisons.md#long-histories) | 13 MB | 76 |

Adding an epoch to live histories takes 14 ms for all 16 partitions, and compacting an hour 0.55 s.

### The past

| Area | 20 minutes, live | 20 minutes, segment | An hour, segment |
|---|---|---|---|
| 300 × 200 m | 48 | 42 | 47 |
| 1 km square | 103 | 126 | 105 |
| Circle, radius 500 m | 171 | 146 | 157 |
| 5 km square | 664 | 407 | 520 |
| Whole city | 679 | 622 | 1,215 |

The segments' bytes are in memory, and no decoded piece is cached.
