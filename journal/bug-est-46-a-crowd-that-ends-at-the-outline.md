# est-46: a crowd that ends at a drawn outline read low, out of range

**Found by** the study of forecasts.

**How it showed.** At 400,000 phones on seed 2, Port Ansel's stadium, drawn as an area, read 4,502 (3,947 to 5,166) for a true 5,933, and missed all match long.
The accuracy study asked only about random squares, which seldom follow a crowd's edge. `OutlineTrial` now adds venues of many shapes. Their ranges held under a tenth of the time.

**Cause.** A cell that the outline cuts has its people spread evenly, though all are on the inner side. The cells' errors were taken to be independent. Around a venue they all err the same way.

**Fix.** `Leans` fits a density for each side of the outline to a cut region and its eight neighbours in the tile. The region's *lean* is how many more are inside by that fit.
Leans are added with their signs, so they mostly cancel along a random outline. The range holds the value plus twice their sum. Epochs of estimator 0 keep their answers, and so the fault.

## Options

They were compared in a model of the estimator, on seeds 1, 2 and 401. Cells are the share in range / the median width.

| Range | Stadium | Filled venue | Stands | Around a venue | Quiet squares | 250 and 500 m, 4 million |
|---|---|---|---|---|---|---|
| As it was | 0 / 17% | 8 / 29% | 2 / 30% | 18 / 86% | 96 / 52% | 90 / 32% |
| Packed cells' errors added up, without signs | 12 / 33% | 11 / 40% | 5 / 42% | 25 / 105% | | 93 / 36% |
| Twice the lean, in quadrature, fitted to the three sibling regions | 100 / 40% | 99 / 66% | 79 / 63% | 82 / 156% | | 94 / 42% |
| The same, fitted to the eight neighbours | 100 / 42% | 100 / 69% | 98 / 69% | 88 / 165% | | 93 / 38% |
| The range only has to hold twice the lean | 100 / 42% | 100 / 67% | 96 / 68% | 85 / 155% | 96 / 69% | 92 / 35% |
| The same, with 45 people in every blank neighbour | 100 / 40% | 97 / 62% | 89 / 63% | 81 / 147% | | 91 / 36% |
| **Holding twice the lean of regions up to two cells wide** | 100 / 42% | 99 / 66% | 96 / 68% | 95 / 172% | 96 / 52% | 92 / 35% |
| Of single cells | 100 / 42% | 90 / 62% | 89 / 66% | 91 / 171% | 96 / 52% | 91 / 34% |

One lean is right for an even crowd, and stands need more. Leaning at every level was a wrong guess. A wide, sparse region leaned towards a crowd next door, which widened quiet squares and cancelled true leans.
An outline that is too long to follow to the cells still leans where the sharing stops. That widens squares of 20 km from about 4% to 5%.

**Moving the value** was tried too, with leans at every level. Cells are median errors.

| Value | Stadium | Filled venue | Stands | A square that cuts a venue | 250 and 500 m, 4 million |
|---|---|---|---|---|---|
| **Spread evenly** | 21.5% | 30.8% | 41.1% | 3.7% | 6.3% |
| Plus the lean | 1.2% | 2.0% | 8.0% | 10.1% | 8.2% |
| Plus a lean that is over about three deviations | 4.9% | 7.7% | 16.3% | 4.1% | 6.5% |

The last is tempting. It was left out [at first](#moving-the-value), because values would no longer add up: each of ten small areas in one packed cell would get most of its crowd.

## Result

On seeds 601 and 602 at 400,000 phones, which no choice had seen, in both cities:

| Outline | Answers | In range before | After |
|---|---|---|---|
| The full stadium | 24 | 0% | 100% |
| A filled venue | 226 | 5% | 97% |
| Stands | 254 | 1% | 97% |
| Around a venue | 181 | 13% | 94% |
| A square that cuts a venue | 426 | 95% | 99% |

A thin crowd is the weakest case. On the tuning seeds, 87% of 67 venues with 500 to 800 people held. At 50,000 phones, Halvern's stadium held 2 of 6 answers, and Port Ansel's all 6.

**Cost.** Random squares of 250 m have ranges 4 to 6 points wider, those of 500 m 1 to 2, and those of 1 and 2 km about 1 or less. Values are the same.
Storage's answers have one more column. A question about 40 epochs of a 1 km square took 48 to 64 µs in the index, against 33 to 53, on a busy machine.

**Two forecast rows that it does not change.** On seed 401 they were thought to have this cause. Each is one area whose present estimate is high, asked about 48 times.

| Row | Holds at 5 / 15 minutes | The area |
|---|---|---|
| Around Port Ansel's stadium, with no match | 56% / 65% | The row's only circle reads 1,186 for 1,067. It lies in a quiet district, and its wide regions reach busier ground. |
| Halvern's small squares | 84% / 85% | One of eight reads 1,153 for 1,000, and holds 13 times in 48 at five minutes. The others hold 95%. |

An area's error does not average away, so ranges that hold for nine areas in ten leave some like these. Holding the wide regions' lean as well mended the circle in the model.
But it widened quiet squares from 52% to 59%, and their errors did not follow that lean (a correlation of -0.10), so it was left out.

**Tests.** `AreaEstimateTest.aCrowdMayEndAtTheOutlineOrStraddleIt`, `theGroundAroundACrowdMayBeEmpty` and `epochsOfTheFirstEstimatorKeepTheirRange`, and `TrialsTest.mostRangesHoldACrowdThatEndsAtTheOutline`.

## Moving the value

`value` now has the lean too, as far as it is believed: half at two deviations of the even spread's error. An area gets none of it up to a breadth of one cell, and all from two.
That keeps the small areas of a packed cell from each having its crowd. The range of those present is as it was.

The rule was chosen on seeds 1 and 2. These are median errors on 1101 and 1102, at 400,000 phones in both cities. The last columns are the excess of the sum of squares that tile a venue.

| Value | Stadium | Filled | Stands | Around | Cut by a square | Inner half | Squares of 50 m | 100 m | 150 m | 200 m |
|---|---|---|---|---|---|---|---|---|---|---|
| Spread evenly | 22% | 34% | 42% | 117% | 3.5% | 17% | 2% | 1% | 1% | 1% |
| All the lean | 2% | 2% | 9% | 16% | 9.3% | 55% | 157% | 38% | 8% | 2% |
| As far as it is clear | 3% | 4% | 12% | 32% | 4.2% | 46% | 126% | 32% | 9% | 4% |
| And half at a breadth of one cell | 3% | 8% | 16% | 33% | 4.2% | 30% | 9% | 17% | 8% | 4% |
| Or from one cell to 1.5 | 3% | 6% | 15% | 32% | 4.2% | 37% | 2% | 1% | 9% | 4% |
| **Or from one cell to two** | 3% | 13% | 19% | 32% | 4.2% | 31% | 2% | 1% | 5% | 4% |

Random squares of 500 m and more keep their errors, and those of 250 m go from 8.9% to 7.5%.

**Cost.** The inner half of a crowd errs by 31%, not 17%. One venue in twenty has squares of 200 m that add up to 29% too many.
That is the limit: a crowd and its inner half cut much the same cells, so what mends one spoils the other. People draw venues more often than their middles.

**The two forecast rows** hold 95% or more on these seeds, in both cities. Nothing was changed for them, and seed 401 was not run again.
Halvern's visits to quiet squares hold 84%, where seeds 501 and 502 gave 87%. They were not run on the new seeds without this change.

**Tests.** `AreaEstimateTest.aCrowdMayEndAtTheOutlineOrStraddleIt` and `aSmallPartOfAPackedCellHasOnlyItsShare`.
