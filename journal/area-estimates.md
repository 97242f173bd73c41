# Estimates for areas

## The problem

`min` to `max` was 80 times wider than the error of `count`, and with [the holdback](holdback.md) each level passes about 90 users to a wider region.
Partners need one number, with an honest range. It must come from stored data alone, be the same on every gateway, and not depend on the window around an epoch.

All fitting was on seed 1, in both cities. Errors are medians for squares of 500 people or more, Halvern / Port Ansel.

## People present

| One epoch, in a model | 250 m, 4 million | 1 km, 4 million | 500 m, 400,000 | 1 km, 400,000 |
|---|---|---|---|---|
| Objects spread evenly | 9.9 / 7.8% | 2.90 / 2.47% | 9.9 / 7.4% | 4.89 / 3.81% |
| Pools shared among quarters, fitted by least squares at each level | 9.5 / 7.3% | 2.80 / 2.29% | 8.3 / 6.4% | 4.63 / 3.39% |
| The same, leaning towards heavy neighbours | 9.1 / 6.9% | 2.69 / 2.28% | 7.3 / 6.0% | 4.46 / 3.27% |
| **One rule for all levels, fitted to the areas' errors** | 8.8 / 6.4% | 2.74 / 2.26% | 7.0 / 6.1% | 4.41 / 3.27% |
| The same, with claims in proportion to weight | 8.7 / 6.4% | 2.80 / 2.44% | 5.8 / 5.9% | 4.47 / 3.17% |

The wrong guess was that evidence would win back most of what the holdback costs. It wins a tenth to a third. Most of the error is where buildings and roads lie within
a region, and no single epoch shows that. Neighbours across a tile's edge are in other partitions, so their sums would not add up; they gain too little for that.

The range has a variance for each split and each cut cell. With four constants it held the truth in 83% of Halvern's 1 km squares at 4 million and 96% of Port Ansel's
at 400,000. Eight, fitted for coverage as well as width, brought those to 88% and 94%. Halvern's upright squares lie along its avenues, so their errors are not independent.

## Where it is worked out

| Option | Result |
|---|---|
| Store each region's estimate as a series | Not built. Every cell of a tile would change in every epoch, and the rule could never be checked against the objects alone. |
| Look back a few epochs | Not built. An epoch's estimate would need the hour before, which is on other servers. |
| **Share out the cut tiles at question time, epoch by epoch** | Exact in any window. It is not linear, so it can't skip the epochs in which a weight stays the same. |
| The same in short loops without branches, for vector instructions | Slower: 715 against 577 µs for an hour of a 1 km square, and 1,199 against 713 without the optimizing compiler. |

An hour of Halvern at 4 million takes, in µs without the optimizing compiler and on a busy machine:

| Square | Counts alone | With estimates | Following only large outlines' wider regions |
|---|---|---|---|
| 1 km | 160 to 180 | 710 to 850 | the same |
| 5 km | 740 to 860 | 3,400 | 2,600 |
| 20 km | 1,600 | | 2,900 |

So long questions about small areas cost about five times what they did.

## Visits

`count` limits drift to four times the inflow, so that sleepers don't drift. But at 400,000 phones hardly anyone keeps a vector by day either.

| Entries | 400,000 at 03:00 | At 12:00 | At 17:00 | Halvern, 4 million, at 17:00 |
|---|---|---|---|---|
| As in `count` | 3.0 / 2.5% | 31 / 44% | 28 / 30% | 14.1% |
| Inflow and drift, weighted | 52 / 38% | 10 / 19% | 14 / 21% | 14.6% |
| **Drift less that of three leftovers a tile** | 3.5 / 2.9% | 11 / 8% | 13 / 9% | 13.9% |
| Less a leftover for each quarter that released | 3.0 / 2.5% | 10 / 8% | 11 / 9% | 13.8% |

The fit found 3.05 leftovers by itself: four quarters pass theirs up, and the tile passes one on. Fitting on the evening alone gave weights that counted sleepers as a crowd,
which only the night showed. What is left is small areas: whether a road crosses one can't be told from a region of 400 m or more.

## The forecast

[Its constants](forecast.md) were fitted again, since half the vectors are gone and each epoch has noise. Ratios to "the same as now", 5 / 15 minutes ahead, in Halvern at 400,000:

| | Stadium filling | Emptying | Inside it | Steady, 250 and 500 m |
|---|---|---|---|---|
| The old constants | 0.31 / 0.47 | 0.47 / 0.52 | 0.48 / 0.41 | 1.01 / 1.04 |
| **A stricter test for a trend, and more belief in an exodus** | 0.29 / 0.43 | 0.48 / 0.39 | 0.47 / 0.40 | 1.00 / 1.01 |
| A growing crowd gains 4.6 trends in the time of 3 | 0.28 / 0.40 | 0.44 / 0.33 | 0.45 / 0.30 | 1.00 / 1.01 |
| The same, with two more epochs of history and an acceleration | 0.28 / 0.40 | 0.44 / 0.35 | 0.45 / 0.27 | 1.00 / 1.01 |

The third row meets more targets, but only because the simulator's fans arrive ever faster. A crowd that grows steadily would be overshot by half, so growth was held to 3.2.

## The rules that were built

[The manual](../docs/reference/estimates.md) says what a partner needs to know of an estimate. These are the workings behind it.
Each epoch's manifest names its estimator, so a later release can improve on it and leave closed answers as they are.
The range allows for the holdback's noise, and for chance in shedding. After a fault, `high` is divided by the share that was reached. Before it is scaled, `value` is within `min` and `max`.

### Areas

Each region passes about 90 phones up to the next wider one, and each tile passes as many to the rest object. The estimate hands them back down.

1. The rest object gives 90 to each tile that holds an object. What is left belongs to the blank tiles, most of all to those beside the others.
2. Each region shares its phones among its quarters. A quarter with objects first gets back what it passed up, and the remainder favours the blank quarters.
3. Where nothing finer is stored, people are spread evenly, and the area gets the part inside its outline.

The whole service area gets the stored total. While any ground is excluded, no tile gets more than 90, and the range allows for the blank ones being empty.
Where one side of the outline is denser, the range allows for the crowd ending there and for its being spread evenly. That failed for [a small crowd on empty ground](bug-est-62-a-small-crowd-on-empty-ground.md) and [a walking one](bug-est-63-a-walking-crowd-spills.md), which led to estimator 2.
An area of many pieces, such as a network's stops, may hide a crowd in each: its `high` is at least 115 a piece, as far as `max` allows.

An area's error comes mostly from where buildings stand, so it does not average away over a window. A window's `people` is at least its peak.
Phones with no velocity are taken to be twice their overall share, plus any surplus that the proxies state for the area's tiles. A surplus under about 180 in a square of 16 tiles is blank.

### Named places

The allowance for GPS error is larger for a narrow place. A road just outside adds stray fixes, and one just inside loses some.
The proxies state how many visitors were only seen moving near the outline: within 12 m, or further in a small place. Fewer than k are stated as k − 1.
The range holds none of those having been inside, and more like them having been missed.

Different visitors come from the *ladder* that the proxies store every five minutes: the different phones since each of about 30 start times.
A phone that wakes in the place with no visit left is present, but only a ladder shows it as a visitor.

| Part of the window | The estimate |
|---|---|
| Up to its last ladder | Lies between the two starts around the window's own, by how many had left by then |
| After that ladder | Adds the visits, less the *returns*: those by phones that had been there before |
| Across a restart of all proxies | Takes the smaller of the two sides' peaks for the same people. The range holds both nobody and everybody having come back. |
| Across a new shape for the name | Counts those present once, as far as the shapes overlap. The range holds both extremes. |
| Across midnight, UTC, until the next ladder | The range holds everybody having been replaced in the day's first epoch |
| In an overload | Scales those who came by the share that was taken at the time |

### Epochs of release 0.4.0 and before

They state no returns, no uncounted phones, no edge, and no phones without a position or a velocity.

| So | In those epochs |
|---|---|
| Visits after the last ladder count as new, except just after an overload | The range holds all being returns |
| Nothing bounds the unproved stays | A window has no estimate if it holds the first `min_stay` after a restart, the place's start, or a gap in the same hour. After shedding or an outage in that hour, `high` is scaled by the share that was lost overall. |
| Nothing shows a road along an outline | Every range allows for a modest one |
| The estimator does not allow for a crowd that ends at an area's outline | A venue drawn as an area reads low, and mostly out of range |
| Phones with no position are taken for the people of blank tiles | The range holds both readings |

## The full tables of release 0.5.0

[The manual](../docs/reference/accuracy.md) gives the worst of these figures. They are from `./study accuracy 400000/2/1301 4000000/1/1301`, with rough phones and the default settings. No tuning used these seeds.

### People present, and visits

The study asks about 400 squares of each width, placed near random phones, from 17:00 to 17:20 on a match day. A square counts if it holds 500 people; a *quiet* one is 1 km wide and holds 100 to 499.
Errors are median / 95th percentile, and a range's width is the median, all as shares of the truth. Visits are of the whole window, and have a sixth as many answers.

At 4 million phones:

| City | Squares | Answers | Error | In range | Width | Error of visits | In range | Width |
|---|---|---|---|---|---|---|---|---|
| Halvern | 250 m | 932 | 10.0 / 30.2% | 94% | 54% | 63 / 516% | 97% | 369% |
| Halvern | 500 m | 1908 | 6.0 / 20.0% | 91% | 30% | 33 / 239% | 97% | 189% |
| Halvern | 1000 m | 2256 | 2.7 / 11.7% | 93% | 15% | 14 / 59% | 96% | 96% |
| Halvern | 2000 m | 2376 | 1.3 / 6.5% | 89% | 6% | 7 / 28% | 94% | 48% |
| Halvern | Quiet | 107 | 12.5 / 49.3% | 86% | 55% | 41 / 185% | 88% | 145% |
| Port Ansel | 250 m | 1425 | 7.5 / 28.3% | 94% | 50% | 35 / 313% | 99% | 329% |
| Port Ansel | 500 m | 2187 | 4.2 / 18.7% | 92% | 27% | 22 / 67% | 99% | 205% |
| Port Ansel | 1000 m | 2292 | 2.4 / 9.0% | 96% | 13% | 10 / 30% | 100% | 96% |
| Port Ansel | 2000 m | 2388 | 0.7 / 3.4% | 98% | 6% | 5 / 16% | 100% | 46% |
| Port Ansel | Quiet | 101 | 17.0 / 38.8% | 85% | 59% | 43 / 85% | 100% | 159% |

At 400,000:

| City | Squares | Answers | Error | In range | Width | Error of visits | In range | Width |
|---|---|---|---|---|---|---|---|---|
| Halvern | 500 m | 353 | 6.3 / 16.6% | 98% | 37% | 36 / 153% | 96% | 182% |
| Halvern | 1000 m | 2242 | 4.0 / 13.8% | 96% | 26% | 16 / 54% | 97% | 106% |
| Halvern | 2000 m | 4057 | 2.5 / 10.3% | 94% | 15% | 11 / 50% | 97% | 80% |
| Halvern | Quiet | 1989 | 7.7 / 25.3% | 97% | 52% | 34 / 84% | 98% | 189% |
| Port Ansel | 250 m | 58 | 10.3 / 20.5% | 100% | 50% | 57 / 110% | 80% | 168% |
| Port Ansel | 500 m | 983 | 5.8 / 17.9% | 97% | 36% | 26 / 59% | 99% | 204% |
| Port Ansel | 1000 m | 3207 | 3.7 / 13.3% | 97% | 24% | 10 / 27% | 100% | 106% |
| Port Ansel | 2000 m | 4327 | 1.6 / 7.4% | 98% | 12% | 6 / 47% | 100% | 63% |
| Port Ansel | Quiet | 1360 | 8.4 / 25.3% | 96% | 51% | 25 / 78% | 100% | 170% |

### Outlines along a crowd's edge

The study also adds ovals and rectangles, 100 to 600 m long, with 500 to 30,000 people. Figures are of the runs with 400,000 phones, for Halvern and Port Ansel.

| Area | Median error | In range | Width |
|---|---|---|---|
| The city's own stadium, full | 2%, 3% | 100%, 100% | 40%, 46% |
| A venue, evenly filled | 14%, 13% | 100%, 100% | 64%, 64% |
| A venue with an empty middle | 22%, 16% | 92%, 97% | 68%, 71% |
| A venue, drawn 30% too long and wide | 6%, 5% | 99%, 100% | 44%, 43% |
| The ground around a venue, without it | 26%, 37% | 97%, 95% | 163%, 247% |
| A square that cuts a venue | 5%, 4% | 98%, 99% | 44%, 47% |
| The inner half of a filled venue | 30%, 33% | 100%, 100% | 168%, 158% |
| A quarter of a venue | 39%, 34% | 99%, 99% | 197%, 161% |

### Movers and bytes

Figures are for Halvern and Port Ansel.

| Measure | 4 million phones | 400,000 |
|---|---|---|
| Movers who keep a vector | 53%, 51% | 10%, 8% |
| The same, within 1 km of the emptying stadium | 91%, 89% | 46%, 45% |
| What 150 walkers add to a 300 by 200 m area, against 150 who stand | 97%, 97% | 99%, 99% |
| The same, if all head one way | 56%, 60% | 100%, 87% |
| Bytes a phone-day in segments, all copies | 127, 111 | 134, 128 |

## Drawn areas in release 0.7.0

A drawn area's estimate is worked out from the stored regions. Its range is calibrated in simulated cities, by the area's size and people, and widens with each region that the outline cuts.
An area has no estimate if all its tiles are *blank*, with too few phones to release.

Movers and small crowds are stored only in wide regions, which reach over the outline. So each region that the outline cuts is compared with its neighbours.
As far as it is heavier, the range allows for its people being all inside, or all outside.

If those regions are heavy in proportion to their shares of the area, the outline was most likely drawn around a crowd. `value` then has all of it, unless the area is a strip under about 50 m wide.

Where one side of the outline is clearly denser, `value` also takes the crowd to end there, unless the area is no broader than a cell.
So the parts of a packed crowd can add up to more than the whole.
