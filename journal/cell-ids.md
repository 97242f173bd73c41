# Events that name only their cell

Operators without GPS have `user_id,timestamp,cell_id`, which `feed` refused. A study joined such rows by hand. With masts' positions, circles of 1 km were 19 to 26% off, and with sectors' middles 8%.
On Kafka the join needed a stream job. The targets were a plan of two million cells in 10 s, 100 ns more for a row, and a median error of 8%.

## Where the join is made

| Option | Why not, or why |
|---|---|
| In the proxies | The plan would be in the catalog, a lookup would be on the cluster's critical path, and the wire would change. |
| A command that rewrites a CSV | It does nothing for Kafka. |
| **In the feed's parser, for CSV and Kafka alike** | Chosen. What follows sees an ordinary coarse fix, so spreading, witnesses and ranges needed no change. |

## What the formats say

multimno's columns were read in its source (`BronzeNetworkDataObject`, `BronzeEventDataObject` and its network cleaning). Only the id and the position are mandatory. `directionality` 0 leaves the azimuth empty, and dates have no offset.
Its events' `mcc` and `mnc` are the subscriber's, and stand beside a whole cell id: see [feed-61](bug-feed-61-the-wrong-cell.md).
OpenCelliD's were read in its wiki and its maintainers' answer on the forum. Its position is a mean of measurements, and has no azimuth, so such a cell is a disc. `created` and `updated` are when it was seen, and are not read as its life.

## A sector's middle

Phones are taken to be spread evenly over the sector. Its middle is then 2R sin(a) / 3a from the mast, for a half angle a, and the accuracy is 1.155 times the root of their mean squared distance from there.
That radius holds 67% of a disc, and 75% of a sector of 120°. A first test allowed 74%; the formula stayed, since it errs on the wide side.

A plan gives the width at half power, usually 65°, for an antenna that serves 120°. Taken as it stands, that would put the middle 15% further out and make the accuracy a quarter too fine. So a narrow beam is doubled, up to 120°.

| For a cell with no range | Why not, or why |
|---|---|
| The distance to the next mast | Good for one operator's whole plan. In OpenCelliD's scattered points of all operators it is metres, and the cell would pass for GPS. |
| multimno's default, 10 km | It would blur a city away without a word. |
| **`inaccurate`, unless `--cell-range` states one** | Chosen. 14% of one real plan's cells have a range of 0. |

Cutting sectors by their neighbours was not tried. It would help a plan whose ranges say how far a cell can be heard.

The first run of `SectorStudy`, on a seed that nothing was tuned on, gave 2.7 to 4.5% for 1 km, and every range held. The simulator's range is derived from its cells' true spread, so a real plan will do worse.

## A lookup

The floor is one wait for memory, since two million cells fit no cache that a feed can count on. So a slot of 24 bytes has the id's hash, the site and the period, and the id itself is not kept.
The guess was that the wait is 80 ns. On this virtual machine, under others' load, it is over 200.

| Nanoseconds, with two million cells | A lookup | A row by cell | A row with a position |
|---|---|---|---|
| 2,000 cells, for the work alone | 55 | 85 | 132 |
| One at a time | 250 to 340 | 320 to 400 | 132 to 149 |
| With transparent huge pages | 180 to 270 | 210 to 340 | 139 to 146 |
| **A batch's slots are touched first** | | 181 to 229, once 265 | 132 to 149 |

So a CSV met the target in eleven runs of twelve. Kafka's records were parsed one at a time into one set of values, and the library was called so. There a plan of this size missed it.

Now a poll's records are copied aside and looked up 128 at a time, and the library has `reports` for a list. An id is hashed once, where the batch had done it twice.
In the profile of a real member, with uneven traffic, the hash takes 51 ns, the wait 33 and the slot 29. That stands in for 95 ns or more of reading a position's numbers.
In three runs of `CellPlanBenchmark`, with two plans and even and uneven traffic, a row by cell took from 47 ns less to 77 more than a joined one.
The library's list took 94 to 233 ns a report, typically 130, with the making of the report. **That misses the 100.** A lone one took 283 to 358.
A lone `report` still waits for memory, and no layout of two million cells would fit a cache.
Huge pages were left off, since they would swell a small feed's memory.

## The runs of release 0.7.0

`./study SectorStudy 500000/1/7101` counts circles around random phones, in two simulated cities with three networks each. No real network's events were tried.

| Radius | Median error | 90th percentile | Ranges that hold | No estimate |
|---|---|---|---|---|
| 500 m | 7 to 10% | 21 to 34% | All | 2 to 3% |
| 1 km | 2.7 to 4.5% | 9 to 17% | All | 1 to 3% |
| 2 km | 1.4 to 2.6% | 5 to 8% | All | Up to 1% |

`./study CellPlanBenchmark` was run three times on a busy Xeon. A plan of two million cells is read in 3.3 to 4.9 s.
A row of a CSV or a topic then takes from 50 ns less to 80 more than one with a position. In the library, a report takes about 130 ns in a list, and 280 to 360 alone.

`broker/run cells` feeds over a million events from a file and from a broker, with opt-outs and unknown cells, and checks the verdicts and the count.

## Every column and rule

### The plan

It is a CSV, which may be a `.gz`. The columns of Eurostat's multimno and of OpenCelliD are read, and OpenCelliD's files need no header.

| Column | Also named | If it is absent or empty |
|---|---|---|
| `cell_id` | `cell`, `cgi`, `ecgi`, `eci`, `ci`, `nci`, `id` | The row is left out |
| `latitude`, `longitude` | `lat`, `lon` | The row is left out |
| `azimuth_angle`, clockwise from north | `azimuth`, `bearing` | The cell serves all around, as with `directionality` 0, a beam width of 0, or an `antenna_type` of `omni` |
| `horizontal_beam_width` | `beam_width` | 120° |
| `range`, in metres | `radius`, `range_km` | `--cell-range METRES`. Without that, its events are `inaccurate`. A range under 10 m is none, and so is one under 250 m in a plan with `samples`. |
| `valid_date_start`, `valid_date_end` | `valid_from`, `valid_to` | Always valid |
| `radio`, `mcc`, `net`, `area` | `rat`, `technology`, `plmn`, `mnc`, `lac`, `tac` | That part of an event is not compared |

`--column plan.FIELD=NAME` chooses a column, for `cell`, `radio`, `mcc`, `net`, `area`, `lat`, `lon`, `azimuth`, `beam_width` or `range`. With no NAME, none is read.

An event is put in the middle of its sector, with the radius that holds two thirds to three quarters of the sector as its accuracy. A narrow beam serves twice its width, up to 120°.
Give `range` as far as the cell really serves, not as far as it can be heard.

A cell may have a row for each period, and the one that began last stands. Dates are in `--zone`, or UTC. An end that is only a date includes that day.
A row that can't be read refuses the plan, by its line. `feed` says which columns it read, and which rows it left out.

A changed plan is read within a second, and the old one stands until that has succeeded. Replace the file by renaming. A million cells need 400 MB of heap.

### Events

`user_id` is read as the phone, and the plan's names for a cell as the cell. Name any other with `--column cell=NAME`. Letter case, leading zeros and separators in an id make no difference.
An event gives any of `radio`, `mcc`, `net` and `area` in columns, or the last three as `222-1-10-7`. It is placed if one cell agrees with all that it gives.

An event with a position of its own goes by that if it has an accuracy (`loc_error`), or no cell.
One whose cell is unknown, out of date, or in two places is `invalid`, and [counts against its source](../docs/reference/coverage.md).

```java
try (CellPlan plan = CellPlan.watch(Path.of("plan.csv"), CellPlan.Options.DEFAULT, System.err::println)) {
  feed.send(1, plan.report("+15550100", System.currentTimeMillis(), "222010012345678"));
}
```

With a large plan, give `plan.reports` a list of events. It waits for memory once for many.
