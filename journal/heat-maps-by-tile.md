# A period's heat map, summed by tile

## The problem

In 0.6.0 each cell of a period's map was a count of its own. A city's hour is 5,175 cells, and took 2.6 s. Its day is 360 cells, and took 6 s.
A profile of the day showed the collector at 28% and the copying of counts at 14%: each cell and hour had 27 columns of 360 numbers, three times over, and 19 of those are zero for a cell of whole tiles.
Entries and visitors were worked out too, and thrown away. Each cell also made its own calls, and most of a small cell's arithmetic ran on the loop.

A closed map must keep its bytes. A mean of estimates is not the estimate of a mean, so the estimator still has to see every cell in every epoch: 3.1 million times for that day.

## Options

| Option | Why not, or why |
|---|---|
| Only trim each cell's count | With 40 storage servers, the day is still about 9,000 calls. Not built. |
| Copy the segments, and count in them | About 160 MB for a day, where whole tiles need 11. Not built. |
| Have storage sum the cells | A cell can lie in several partitions, and the estimate needs their sum. Storage also has no optimizing compiler. |
| **Fetch each tile's weights once, and count its cells from them** | Forecasts already read tiles so, and `EpochSample.count` gives a count's own integers. |

`PeriodMapReader` cuts the map into blocks of up to 64 cells in one partition. A thread takes one block's hour. A tile that no cell cuts comes as its total alone, by the call `tile-totals`.
Sums are of integers, so the hours may end in any order.

Each cell is still its own count where the period reaches into the future, before `upgrade finish`, and where tiles would be more to send than counts:
for cells over 8 tiles across, and for cells of a tile or more in a view that spans several bands of the grid.

## Measured

Both gateways ran on one cluster, with 4 million rough phones, 14 days and four storage servers. All of it shared three busy cores, so the times show little of the threads.

| | By cell | By tile |
|---|---|---|
| A city's hour: the gateway's CPU, s | 4.5, 4.1, 4.0 | 2.7, 2.4, 2.4 |
| Its time, s | 3.2, 2.7, 2.6 | 3.3, 1.4, 1.4 |
| A city's day: CPU, s | 8.1, 7.6, 7.5 | 3.2, 2.3, 2.2 |
| Its time, s | 6.3, 5.9, 5.6 | 2.2, 1.5, 1.3 |

The first run by tile was on storage servers that had just started. All of eleven maps had the same bytes, with cells of 100 m to 3.2 km. `PeriodMapTest` holds each cell to its own count.

The loop is now 6 to 8% of the work. Two thirds is the estimator, at about 0.5 µs for a cell and epoch. The JVM's default inlining did not change that.
