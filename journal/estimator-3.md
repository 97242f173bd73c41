# Estimator 3: calibrated tables, and a bound on wide cells

**The problem.** Three kinds of range missed far more than one time in ten under estimator 2.

- A model tester fed a town whose phones report their nearest mast, 1 km from the next, under `--carry 5m`. Of circles 1 to 3 km wide, 54 to 59% of ranges held.
- [A dense city's quiet ground](bug-est-67-other-ranges-that-miss.md) held 81 to 91%.
- [A crowd on cells of 6 km](bug-est-70-a-crowd-between-two-wide-cells.md) was often in no range.

It applies from cluster version 7. It takes the same sums from storage as estimator 2, and storage learns no new kind of number.

## Between masts

The range allowed for coarse positions by the area's breadth alone, at a rate fitted to one simulated network with fine cells. Its bottom knew nothing of the blur.
An hour's carry hid that by accident: every fix is then recent, so the range also allows for any change.

The value is off too, by about three times what spreading alone gives. A quarter of a tile with no mast has no witnesses, so its phones wait in the tile's pool.
Under a carry of up to five minutes, the estimator gives a pool mostly to the quarters that released, since it takes them for those quarters' movers.

`MastTrial` has such towns. These are mean errors of circles 500 m to 5 km wide, with 2,000 phones a km² or more, on the tuning seeds.

| Value | Masts 700 m apart | 1,000 m | 1,500 m |
|---|---|---|---|
| Estimator 2 | 18.6% | 31.1% | 43.5% |
| Believe no outline's fit or lean of coarse positions | 18.5% | 30.9% | 43.4% |
| **Drop the shift, as far as positions are coarse** | 16.4% | 25.5% | 32.9% |
| A pool shared as under an hour's carry | 14.3% | 21.8% | 26.1% |

The first guess was the fit, since a tenth of the values were 30% over the objects' own sum. Those were withheld phones, rightly added.
The last row would be best. But storage works the shift out from an epoch's rules, without its manifest, so that needs a new version of the rules or another column. It was not built.
Dropping the shift costs a lone coarse crowd its leftovers: one of 4,000 reads 4,016, for 4,080. Under a longer carry it made values worse, and so is kept there.

`RangeTable.offBy` gives the factor by which coarse positions err, by the blur over the breadth. It is a little beyond the 3.5% point of the tuning seeds, since evenly spaced masts are worse than the rest.
On real processes, the tester's three towns went from 54 to 91% to 94 to 100%.

## Quiet ground

The marked test and the old figures rested on a few dozen squares. Tens of thousands showed where ranges miss: on ground with under about 100 phones a km² in a city of 4 million, mostly by reading too high.
`RangeTable.stretch` has a factor for each side, by five breadths and five values. Each is what the worse city and size needed for 93% on seeds 1 to 14, rounded, and never under 1.

Narrowing was not tried again. Quiet squares' tops could shrink sixfold on random squares, but [a suburb and a lone crowd can store the same bytes](bug-est-67-other-ranges-that-miss.md#limits).

## Wide cells

Where the blur is over 600 m and half an area's breadth, `high` now adds all the coarse positions within reach. Each square within reach may also hide as many as the holdback can, up to the stated total.
With less blur, a crowd has enough positions in its own area, which bound it far more tightly.

Thin squares were passed over if they had no more coarse positions than the feed's usual share. In a town that one cell's spread covers, a crowd is that usual share. There they are now stated.
Their numbers are held back as before, and the observer of network events was already given every square's.

| Considered, and not built | Why |
|---|---|
| Sum thin squares by district | A phone would be in one more count. The last such count took an observer from 4.1 to 6.3% of stays. |
| State the whole area's coarse positions | It shows nobody's place, but in a city a hidden crowd is lost among the fallbacks. |
| State every square with over 2% | A GPS town with 5% fallbacks on cells of 1 km would pay, though its even spread shows that they are no crowd. |

## `blur`

It was the worst epoch's accuracy, of the coarse positions alone. In a GPS feed's first epoch, one phone in 40 has only a poor fix, so any window that held it said "about 1,422 m off".
It is now the mean over the window's positions, with fine ones as exact, and absent if under 1% are old or coarse. Hiding it under a tenth was rejected: CAMARA's device count needs it to refuse beside a wide cell's crowd.

## Gains and costs

Held-out seeds, from 3101. `./study SquareStudy` and `./study MastStudy` print both estimators.

| | Estimator 2 | Estimator 3 |
|---|---|---|
| GPS squares: the worst of 74 groups holds | 80.9% | 91.0% |
| Groups under 93% | 14 | 5 |
| Their median width, at 1 km with 500 people or more | | 3 to 7% more |
| At 500 m with 100 to 499, the most of any | | 19 to 20% more |
| Masts, five minutes' carry: the worst of 25 groups holds | 77.9% | 96.3% |
| Masts 1 km apart: the width of a circle of 3 km | 31% | 61% |
| Masts 1.5 km apart: that of a circle of 1 km, which is now a bound | 12 times the truth | 58 times |
| A crowd on cells of 4.5 km among GPS phones, in the worse town | 85% hold | 100% |
| On cells of 6 km | 70% | 94% |
| The width there on cells of 1 km | 90 and 124% | 95 and 127% |
| A simulated network's match day, where over 99% held already: down, and up | 18 to 21%, 24 to 39% | 25 to 33%, 30 to 50% |

The aim was 93% in every group, and five fall short of it by up to two points. The network pays for the masts' table, since nothing stored says how evenly its masts stand.

## Time

Estimator 3 takes square roots where estimator 2 took exact powers and `hypot`. These are CPU times in process for a square's 120 epochs, of 400,000 phones with GPS, in three runs on a busy machine.
The last two rows took turns in one JVM.

| µs | The sums | The answer from them |
|---|---|---|
| Release 0.6.0 | 339, 437, 481 | 111, 126, 166 |
| Estimator 2, in reused columns | 129, 162, 193 | 113, 155, 165 |
| Estimator 3 | 128, 172, 200 | 86, 119, 120 |

So it takes about a quarter off the answer, and a tenth off the whole. Epochs with coarse positions were not timed.

A study of reads proposed working out an outline's sums once a minute. Replayed on 6,000 minutes, that moved values by 6% of a half-range at the 95th percentile, and ranges' widths by 45%.
It was not built: a train's crowd comes and goes within a minute, and an epoch's answer would need another epoch, which may be a gap or outside the window.

The reused columns are a thread's own, and each shape keeps its regions' neighbours. With them, all of 12,000 answers kept their bits.

## The full tables of release 0.7.0

All figures are of simulated phones, at the default settings, on seeds that no tuning used. A *range* is the share of answers that hold the truth / their median width, as a share of the truth.
Those of visits, of outlines and of the running cluster were measured on release 0.6.0, whose ranges are [up to a fifth narrower](#gains-and-costs).

### How often a range holds

```sh
./study SquareStudy    # a few minutes
```

The study asks about some 75,000 random squares. Each figure is the worst of two cities, at 400,000 and 4 million phones.

| Square | Under 100 people | 100 to 499 | 500 to 2,999 | More |
|---|---|---|---|---|
| 125 m | 100 / 5,425% | 98 / 843% | 98 / 406% | |
| 250 m | 98 / 1,669% | 96 / 269% | 96 / 143% | 99 / 93% |
| 500 m | 96 / 1,377% | 94 / 97% | 96 / 61% | 95 / 24% |
| 1 km | 92 / 938% | 95 / 82% | 94 / 32% | 95 / 15% |
| 2 km | 99 / 558% | 92 / 272% | 91 / 27% | 92 / 10% |
| 4 km | | 97 / 199% | 94 / 33% | 92 / 8% |

### People present, and visits

```sh
./study accuracy 400000/1/2401 4000000/1/2401   # PHONES/SEEDS/FIRST; over an hour of CPU
```

The study asks about random squares for 20 minutes of a match day. Quiet squares hold 100 to 499 people, and the others at least 500.
Each figure is the worst of two cities, at 400,000 and 4 million phones. Errors are the median / 95th percentile.

| Square | Error of people present | Error of visits | Range of visits |
|---|---|---|---|
| 250 m | 9.3 / 33.0% | 54 / 411% | 99 / 376% |
| 500 m | 9.6 / 22.6% | 41 / 296% | 99 / 217% |
| 1 km | 4.1 / 12.7% | 14 / 61% | 98 / 132% |
| 2 km | 2.4 / 8.8% | 10 / 55% | 97 / 99% |
| 1 km, quiet | 11.6 / 39.0% | 63 / 208% | 100 / 232% |

The quiet squares' worst figures for visits rest on about 20 squares.

### Outlines along a crowd's edge

The study also adds venues of 500 to 30,000 people to the cities of 400,000. Each figure is the worse city's.

| Area | Median error | Range |
|---|---|---|
| An evenly filled venue | 3% | 100 / 111% |
| A venue with an empty middle | 16% | 100 / 127% |
| The ground around a venue | 56% | 97 / 389% |
| A venue's inner half | 31% | 100 / 221% |
| A quarter of a venue | 37% | 100 / 295% |

### Moving and small crowds

```sh
./study CrowdStudy 400000/1/2401 4000000/1/2401    # a few minutes
```

The study adds crowds to both cities, at 400,000 and 4 million phones. Each range rests on about 200 answers or more, about at least 100 people, and has the widest of its medians.
In a crowd that walks or rides, three in four do.

| Range | Standing | Walking | Riding at 10 m/s |
|---|---|---|---|
| A platform | 100 / 228% | 100 / 301% | 100 / 270% |
| A venue | 100 / 120% | 100 / 143% | 96 / 159% |
| The ground around it | 100 / 722% | 99 / 1,164% | 96 / 930% |
| A square beside it | 99 / 263% | 96 / 828% | 97 / 684% |
| 150 to 3,000 people on empty ground | 100 / 95% | 100 / 100% | |
| Among 100 phones a km² | 100 / 192% | 100 / 195% | |
| Among 500 | 96 / 176% | 98 / 187% | |

A corridor along a road has 100 / 592%. The denser the city, the lower a platform reads:

| Median error | Standing | Walking | Riding |
|---|---|---|---|
| A platform | −24 to +1% | −46 to +0% | −72 to −64% |
| A venue | −1 to +0% | −19 to −12% | −61 to −48% |

It also puts lines of 800 to 2,500 people in towns of 300, 1,500 and 5,000 phones a km².

| Range | Motorway | Queue | March | Train |
|---|---|---|---|---|
| 1 km, beside it | 99 / 624% | 99 / 564% | 100 / 1,345% | 98 / 784% |
| 1 km, just holding it | 96 / 210% | 99 / 157% | 100 / 174% | 95 / 219% |
| 100 m around it | 100 / 194% | 100 / 190% | 100 / 181% | 100 / 247% |

### Through a running cluster

```sh
./study ClusterStudy 400000/2/2401    # about ten minutes
```

Each city is fed to a real cluster with 70 towns, of 0 to 4,000 phones a km². Each town has one crowd, which keeps moving. Reports have GPS error, and none is lost.
The window is five minutes, and the forecast is five minutes ahead, with no earlier day. The last column is the share of instants that pass [CAMARA's rule](../docs/reference/camara.md) for a device count.

| Range | Areas | An instant | A mean | Visits | A forecast | CAMARA |
|---|---|---|---|---|---|---|
| A square of 250 m in the city | 162 | 96 / 276% | 98 / 272% | 97 / 322% | 96 / 258% | 38% |
| A square of 500 m in the city | 389 | 94 / 70% | 97 / 74% | 99 / 180% | 96 / 72% | 91% |
| A square of 1,000 m in the city | 548 | 98 / 40% | 98 / 41% | 100 / 94% | 96 / 39% | 100% |
| A square of 2,000 m in the city | 590 | 96 / 18% | 98 / 19% | 99 / 49% | 96 / 18% | 99% |
| A line's corridor | 112 | 100 / 189% | 100 / 190% | 100 / 516% | 100 / 192% | 11% |
| A platform, riding | 28 | 100 / 137% | 100 / 137% | 100 / 807% | 100 / 138% | 21% |
| A platform, standing | 28 | 100 / 139% | 100 / 138% | 100 / 504% | 100 / 139% | 100% |
| A platform, walking | 28 | 100 / 136% | 100 / 137% | 100 / 496% | 100 / 136% | 82% |
| A venue, riding | 28 | 93 / 125% | 93 / 123% | 100 / 636% | 93 / 123% | 29% |
| A venue, standing | 28 | 100 / 104% | 100 / 104% | 100 / 251% | 100 / 104% | 89% |
| A venue, walking | 28 | 100 / 126% | 100 / 127% | 100 / 241% | 100 / 129% | 75% |
| Around a venue | 60 | 97 / 353% | 97 / 358% | 92 / 598% | 97 / 383% | 33% |
| 1 km beside a line | 80 | 99 / 185% | 100 / 188% | 96 / 346% | 100 / 202% | 59% |
| 500 m across a line | 112 | 100 / 146% | 100 / 145% | 92 / 166% | 100 / 155% | 65% |
| 500 m beside a venue | 36 | 100 / 200% | 100 / 208% | 100 / 232% | 100 / 210% | 58% |
