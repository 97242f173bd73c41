# What a count costs a gateway

## The problem

At 4 million phones and 1,000 counts a second, the gateway took a third of all the servers' CPU. At 40 million, its p99 was close
to the limit of 20 ms. These are its samples under the benchmark's mix, over TLS:

| Share of samples | With 2 minutes of history, before | With 15 minutes, after |
|---|---|---|
| Moving objects through 90 epochs | 29% | 24% |
| `people` of a prediction | 10% | 8% |
| Stored epochs | 8% | 14% |
| The forecast's own counts, which need 5 minutes of history | | 5% |
| Reading the question, and writing the answer | 10% | 11% |
| System calls | 16% | 11% |

## Tuning did not make predictions cheaper

For a ragged polygon at 4 million phones, about 700 objects move near the area, and take 15,000 shares. Two thirds of those are
of regions that the outline really crosses, mostly large and slow ones. No index can skip them, and each must keep its bits.

These ran in one JVM, area by area in turn, and gave equal answers. Each is the mean of the quickest of five runs, in µs for 90 epochs:

| | Rectangle | Polygon | Circle | At 40 million phones |
|---|---|---|---|---|
| As it is | 334 | 1,934 | 1,149 | 889, 6,854, 4,199 |
| A whole path at a time: chain by chain, with no virtual call, and no division at a chain's end | 330 | 1,872 | 1,179 | 883, 7,126, 4,594 |
| Paths halved down to 4 steps, not 8 | 333 | 1,948 | 1,142 | 889, 7,321, 4,448 |
| Down to 16 | 333 | 1,802 | 1,069 | 884, 7,090, 4,135 |

None was kept. Bare comparisons for `Math.min` and `Math.max` gained nothing either, under C1 or C2. Two ideas were only reckoned.
Keeping each object's shares for areas that are asked every epoch would reach a third of the predictions, for 80 kB or more an area.
Sharing corners among neighbouring regions would round differently.

## The first choice

- **Threads share a large prediction,** by motion class, when over 5,000 objects may pass. The sums are integers, so nothing changes
  but the wait.
- **Sums are two longs,** not `BigInteger`s; the rest object is measured once for an area; and points are written without
  reflection. These matter for long series, which [peers.md](peers.md) measures.
- **The forecast reuses the predicted epochs,** and a short outline's cover is not sent to another thread.

A gateway on four cores was asked 1,500 counts a second about one epoch of 40 million phones. With no new epochs, that leaves
about as many predictions to work out as 1,000 a second do in service. After 30 s of load, 15 s were timed, old and new in turn:

| | p99, ms | Predictions' p99 | CPU-seconds since the start |
|---|---|---|---|
| Before | 14.1, 12.2, 13.3 | 20.6, 19.2, 19.8 | 85, 86, 78 |
| After | 10.3, 11.5, 10.4 | 15.0, 16.0, 13.5 | 78, 82, 79, the rehearsal included |

So the tail is shorter. On this mix, no saving of CPU in a warm gateway stood clear of the noise.

## The tail at 100 million phones

There, p99 was 21.6 to 22.8 ms. To profile it without the ingest, six epochs of 100 million phones (582,000 objects each) were cloaked
beforehand, and published to four storage servers every 10 s on the wall clock. A gateway was asked the benchmark's mix over TLS, and
every question's time was kept beside the gateway's log of safepoints and each thread's `schedstat`. These are three runs of 40 s, after
50 s of load, on six cores of a busy machine:

| | Runs |
|---|---|
| p99, ms | 9.6, 8.0, 17.1 |
| Of the slowest 1%: predictions, mostly for polygons and circles | 91%, 91%, 94% |
| Areas over 2 km across | 73%, 78%, 54% |
| In the 1.5 s around a new epoch, when every repeat must be worked out again | 42%, 31%, 50% |
| Overlapping a pause of the collector (1.3 a second; median 4 to 6 ms, worst 22) | 22%, 23%, 25% |
| Cores: the gateway | 1.12, 0.99, 1.35 |
| Its workers, which mostly predict | 0.80, 0.72, 0.93 |
| Its optimizing compiler | 0.01 |

So the tail is the work of large predictions. The dearest take 15 to 20 ms of CPU, on three threads, and others queue behind them for a
key's four. The two kinds of wait were not timed apart. The loop was not the cause: once warm, a probe seldom found it over 8 ms late,
and never on a lock.

The first such run pointed elsewhere: a stall of 200 ms at each new epoch. It used the feed clock, under which `now` moves at once and
questions wait for the epoch to be fetched and indexed. On the wall clock they don't.

Counting shares showed what the earlier count had missed. For the mean area that was never asked before:

| Shares of moving objects | 4 million phones | 100 million |
|---|---|---|
| Partly inside | 10,100 | 47,000 |
| Wholly inside or outside | 3,900 | 36,700 |
| Of a whole path, in order to halve it | 1,400 | 14,000 |

Regions shrink as the crowd grows, so at 100 million half of the shares only learned that an object was not on the outline.

## Solving for the crossings

The outline is now covered with straight *bands*: an edge each, or several edges that stray by under an eighth of a cell. When a moving box
touches a band has a closed form. An object is measured at those steps, and once in each stretch between them. The shares are the same
code as before, so every answer keeps its bits. A prediction that threads have shared also takes its last step without a second turn in
their queue.

These are µs for 90 epochs, mean / dearest, over 900 and 300 areas of the mix; each area's time is its quickest of six:

| | Rectangle | Polygon | Circle |
|---|---|---|---|
| 4 million, halving | 176 / 951 | 622 / 3,659 | 557 / 3,357 |
| **Bands** | 171 / 777 | 515 / 2,395 | 558 / 2,667 |
| 100 million, halving | 876 / 3,776 | 4,259 / 20,371 | 2,754 / 14,971 |
| **Bands** | 712 / 2,535 | 2,667 / 10,645 | 2,301 / 10,612 |

The gain is greatest for the dearest areas, which are the tail. The whole benchmark then ran on an idle machine, old (`a8fef33`) and new in
turn. The new builds have other changes too, to the proxies among them.

| | Before | After |
|---|---|---|
| `--phones 100000000 --warmup 80s --duration 50s`: p99, ms | 25.2, 21.2, 18.6 | **16.8, 16.2, 16.0** |
| Predictions' p99 | 37.3, 31.4, 26.9 | 22.7, 21.2, 20.4 |
| p99 in the 10 s after the fault | 33.5, 19.1, 18.3 | 15.4, 20.8, 14.9 |
| Gateway, cores | 1.49, 1.28, 1.25 | 1.15, 1.17, 1.12 |
| `--warmup 90s --duration 60s`, 4 million: p99, ms | 6.4, 6.6, 49 | 5.9, 6.1, 6.4 |
| Gateway, cores | 0.50, 0.52, 0.70 | 0.49, 0.50, 0.50 |

The machine's host starved the third old run at 4 million. At that size the saving of CPU is within the noise.

Bands cost time where there are very many. Of four ragged outlines of 10,000 vertices at 4 million phones, two got quicker (355 to 262 ms,
and 578 to 534) and two slower: one 40 km across (150 to 236 ms), and a star 300 m across (705 to 927). A circle around the whole city
was at first four times slower, since most of its bands lay outside the service area. Those are now dropped, and it takes 0.6 ms for 1.4.

| Dropped | What happened |
|---|---|
| A circle's corners without branches | 2,156 µs against 2,215 at 100 million, and 552 against 561 at 4 |
| That, with its series unrolled and bare comparisons throughout | 2,346 and 595 |
| Four parts, and six threads for a key | p99 8.1, 10.4 and 9.9 ms against 6.4, 7.7 and 10.0, though on only six cores |
| Transparent huge pages | 0.40 cores against 0.35 at 4 million, in one pair of runs |

Two ideas were only reckoned. A share from the one chain that a box crosses might save polygons another third, but it keeps its bits only
by an argument about rounding that fails near the west edge. Sharing one computation among equal questions in flight would seldom apply:
the most popular prediction is asked about 20 times a second.

## What is left

At 4 million phones, workers take about 0.2 cores and the loop 0.25. The loop's profile is flat. Its largest parts, each a seventh to a fifth,
are writing to the socket, reading the question and counting stored epochs. No one change there would stand clear of the noise. In a
prediction, what remains is the shares that are really partial, at 30 to 45 ns each, and sweeping a circle's polygon for `people`.

## What a key is charged

`Cost.java` follows what the indexes do, in units of one small count. Keys take the gateway's threads in turn. These are the charges of 0.5.0.

| Question | Cost |
|---|---|
| A count | 1 + the outline in smallest cells × (50 + epochs read) / 10,000 + epochs / 500 + points / 200. A predicted epoch is 16 reads. An open window adds vertices / 8, and a closed one 1 for each full 100. With `people`, each predicted point is a count too. |
| Each hour of earlier days that the gateway has yet to read, for a forecast or `usual` | 0.2 for each partition + the outline in smallest cells × 12 / 10,000; at a named place, 0.2. A first forecast reads up to 420 hours, and the first in each later hour 84. Drawn areas on the same tiles share them. |
| Learning a forecast, until the gateway keeps it for the hour | Those hours × (0.01 + the outline in smallest cells / 10,000): 4 to 15 |
| A count that the key keeps asking, while its epochs are the same | 1 |
| A batch, an event, or the heat map of a period that is not [summed by tile](heat-maps-by-tile.md) | The sum of its counts. A batch that is asked again in the same epoch costs 1 for each. |
| One epoch's heat map | 1.25 for each partition that it meets, at least 20, and 12 times that if it is predicted, + 1 and the unread hours of each cell that is forecast in full; + cells / 100, and 200 more with `regions` |
| Reading a body | Bytes / 512, or the area's vertices / 25 if that is more |

A gateway keeps the last hour's objects in at most a quarter of its heap (`throng_gateway_held_objects`), and tiles' earlier days in at most a third
(`throng_gateway_forecast_tile_bytes`). It copies at most 8,192 segments to its disk (`throng_gateway_held_segments`).

## What common questions cost

Cost grows with an area's outline and the epochs that are read. A station over 20 minutes costs about 1.5, and a board of 300 places about 2,000.
A 5 km square costs about 10 over an hour, and 1,300 over a week. A repeated count costs 1 while its epochs are the same. One stored epoch of many places costs 1 for 20.
One epoch's heat map costs at least 20, or 240 if it is predicted. That of a stored period costs about 1 for 1,000 cells times epochs.
A first forecast also pays for reading up to 420 earlier hours.

A count that costs 200 or more is *heavy*. A gateway works on four of those at a time, and on two for one key.
