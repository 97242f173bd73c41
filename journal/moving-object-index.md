# The moving-object index: dual space against a TPR-tree

## The problem

A question about the next 15 minutes needs 90 instants (for its series, peak and mean) and `people`, over 100,000 moving
regions that are all replaced every 10 s. A scan is 9 million measurements.

## The candidates

- The [TPR-tree](https://study.space/p/Indexing_the_positions_of_continuously_moving_objects) (Šaltenis, Jensen,
  Leutenegger and Lopez, 2000) is an R-tree whose boxes grow with time, shaped to be tight over a horizon.
- The [Bx-tree](https://unpaywall.org/10.1007%2F978-3-319-17885-1_610) keys a B+-tree by a space-filling curve of position,
  partitioned by update time. The [Bdual-tree](https://unpaywall.org/10.1007%2Fs00778-006-0013-2) puts velocity in the key too,
  because position alone gives many false hits. STRIPES (Patel, Chen and Chakka, 2004) also indexes the dual space.

Only abstracts and summaries of these were read, and of STRIPES only its citation. Much of their design is about updates,
and an epoch has none. Here velocity is one of 33 values, so dual space falls apart into 33 static planes, and the query
needs no enlarging: it is shifted exactly.

## What was measured

`MovingObjectBenchmark` runs both on one rush-hour epoch and checks that they agree. The TPR-tree (`rivals`) is packed from
the top over position and velocity, with sums in its nodes. Both measure objects with the same code. CPU microseconds, dual
space / TPR-tree, on a busy machine where runs differ by up to a factor of two:

| 4 million phones | One instant | 90 instants | People |
|---|---|---|---|
| 300 × 200 m | 20 / 137 | 75 / 175 | 75 / 175 |
| 1 km square | 19 / 58 | 111 / 299 | 66 / 130 |
| Circle, radius 500 m | 42 / 132 | 684 / 807 | 234 / 367 |
| 1 km, concave | 50 / 175 | 1,276 / 1,380 | 153 / 271 |
| 5 km square | 57 / 156 | 1,013 / 1,002 | 196 / 486 |
| Whole city | 705 / 477 | 2,318 / 1,399 | 735 / 469 |

| 40 million phones | One instant | 90 instants | People |
|---|---|---|---|
| 1 km square | 51 / 384 | 459 / 1,416 | 172 / 1,542 |
| 5 km square | 312 / 2,175 | 2,738 / 8,343 | 311 / 4,909 |
| Whole city | 1,087 / 2,567 | 9,260 / 8,882 | 691 / 1,107 |

Building takes 3 ms against 241 ms, and 11 ms against 1.9 s at 40 million. The tree's build sorts at every cut and was not tuned.

## The choice

Dual space. It wins on small areas, by more as the city grows, and is a counting sort to build. The tree wins only on the
whole city, where its upper levels sum more at once than one level of buckets does.

## What was learned

- With 90 instants, finding objects hardly matters: the time goes on measuring them. So each object is found once, the
  steps at which it can overlap are solved for, and a long path was halved until its parts were wholly in or out. Its
  crossings of the outline are now [solved for too](count-cost.md).
- Summing whole buckets for `people` took the whole city from 7,216 to 989 µs.
- The aim was 500 µs for a 1 km question. Rectangles meet it; circles (about 0.9 ms) and other polygons (1.1 to 1.4 ms) do
  not. What was tried on them is in [area-shares.md](area-shares.md).

## Times by shape before 0.4.0

These are CPU microseconds from `./study MovingObjectBenchmark 4000000`, taken as [those of the past](history-segments.md#sizes-and-times-before-040) were.

An answer needs the 90 instants and `people`.

| Area | 90 instants | `people` | 90 instants, 40 million phones | `people`, 40 million |
|---|---|---|---|---|
| 300 × 200 m | 48 | 65 | 145 | 89 |
| 1 km square | 103 | 61 | 347 | 130 |
| Circle, radius 500 m | 367 | 201 | 1,357 | 377 |
| 1 km square, tilted | 458 | 86 | 1,481 | 224 |
| 5 km square | 482 | 109 | 3,416 | 604 |
| Whole city | 872 | 497 | 3,193 | 780 |

Rectangles along the grid are the cheapest shape. A ragged district 7 km across takes about 0.1 s with 1,000 vertices,
and 1 to 2 s with 10,000. Building the index takes 3 ms an epoch, or 12 ms at 40 million phones.
