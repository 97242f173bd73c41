# A grid for a continent

## The problem

The first grid was fitted to the service area: as many cells as fit, all of one size in degrees, numbered so that a region and a motion
class fit an `int`. That allowed 410 km square, and a wider area moved every cell, so stored history would have lost its meaning. The
aim was 5,000 km square, with cells of 100 to 130 m, in an area that can be widened.

## The options

| Grid | Cells | Why it lost or won |
|---|---|---|
| The fitted grid, with longer numbers | Over 35 to 70° north, 100 m wide in the north and 239 m in the south | Too coarse, and widening still moves every cell. |
| Separate map sheets, each a fitted grid | Close to 100 m | An area is cut and projected anew for each sheet, and a vector that leaves one must be found from the next. Every index would need seams. Not built. |
| A projection, such as UTM or a cube's faces | Close to square | Regions are no longer boxes in degrees, which `dump`, the exact shares and the checker all rest on. Not built. |
| A width for each row of tiles | 100 m | No two rows share a column, so every heat map would cut cells. Not built. |
| Widths that double towards the poles | 100 to 200 m | Columns line up across bands, but cells are too coarse. |
| **Widths that grow by a quarter** | 100 to 125 m | Chosen. There are 11 bands between the equator and 85°, so few cities lie in two. |

The plane stays longitude by latitude, so the geometry did not change at all. A band only changes where a row's tiles begin, and the old
grid is the case of one band, anchored at the area's corner. Both versions run through the same code.

## What followed from it

**The service area's edge.** Cells belong to the globe, so regions stick out of the area. Measured whole, a question about the entire area
would lose a part of their users from `count`, and all of them from `min`. Stretching an area's outline wherever it runs along the edge
would need a special case in every shape. But reports are filtered by the area, so all of a region's users are in the part inside. Counts
measure that part, which is also the sharper estimate, and `dump` prints the whole region. That part could be a sliver, so
[a cut cell is joined to its whole neighbour](bug-leak-6-less-than-the-minimum-area.md).

**Metres to degrees.** With the middle latitude's scale over 35 to 70° north, a driver going east would go 34% too far in the south and
44% too short in the north. A scale for each band is still off by about a tenth. One for each row of tiles is nearly exact, but `people` sweeps
the area once for each scale and class. For a region 300 km across with 2,000 vertices, one scale's sweeps take 24 ms:

| A scale for each | Sweeps for that region | Error at 52° |
|---|---|---|
| Row of tiles | 216, which would be 5 s | 0.02% |
| **Half degree** | 8, or 0.2 s | 0.6% |

The motion table rounds speeds by tens of percent, so half a degree loses nothing that anyone can see.

**Nothing in proportion to the tiles.** A country has 350,000 tiles and a continent ten million, nearly all empty.

| What grew | For a country | What it is now |
|---|---|---|
| The dual-space index's arrays, by class and tile | 93 MB an epoch, however few objects; 2.6 GB for a continent | Buckets only where there are objects: 5.7 MB in all, at 100 million phones |
| A cover's object for each tile | 350,000 for the whole country | Runs, found by halving each row: 0.2 ms |
| Blank tiles, as a set | A pass over all tiles each epoch | Tiles overlapped, less those found occupied |
| The limit on an outline's length | A continent's own edge was four times over it | What runs along the service area's edge does not count |

The dense arrays found a bucket by arithmetic. The sparse index walks the occupied tiles within reach instead, and first drops the classes
that head away from the area. On Halvern at 4 million phones that costs up to 40 µs more for one instant in a small area. For 15 minutes the two
were within the noise of a busy machine: 261 against 151 µs for a 1 km square, and 89 against 193 µs for a station
(`./study MovingObjectBenchmark 4000000`, one run each).

**No division for a report.** `cellAt` multiplies by a reciprocal of 63 bits, which is exact for every position, and looks up the row's band.
It took 7 to 11 ns on a machine with twice as many runnable threads as cores.

A continent's cell numbers pass 2³¹ only after 8.4 million tiles. An `int` that was left in `cellAt` passed 300 random service areas, and
failed the one test that put a driver at 71° north in the largest area.
