# Counting named places by their own outline

## The problem

Cells can't answer the two questions that partners ask first. Against the simulator, 0.3.0 read a full stadium 29% short, 17:03 to 17:18 at the station 52% high,
and 150 walkers inside it as 3. Its `distinct` counts needed whole slots within one hour, and each was a rounded exact count: an observer who knew the other visits
saw a lone visitor in up to 24% of cases.

## What is released

These were compared in a model of five places, before any code:

| Option | Different visitors, 95th percentile of the error |
|---|---|
| Visits since midnight alone | 54%: it can't tell a return from a new visitor |
| A ladder of different visitors alone, interpolated by the clock | 16%: trains don't arrive evenly |
| **Both, with those present: interpolate by departures** | 4.9% |

Each number has a secret holdback. The ladder's noise is smooth in both start and end, since a stay adds one to a whole block of windows and independent noise would
average away. Places that overlap scale theirs by the root of their depth, and each depth has its own draws: the same draw at two sizes could be solved for.

A few phones can make k visits. The model kept `visits` blank until another stored number had shown k phones, but a proxy that cloaks a partition has no earlier blocks.
So the gate is the day's different phones against a secret threshold that is fixed for the day, and is crossed once.

## Who is present

Without some hysteresis, GPS error gave away a resident on the outline 99.9% of the time in the model. Its rule, that presence changes only while reports have a speed, would never
count a feed without speeds, nor those already in a new place. An anchor does both: a phone is where it was when it last really moved, by its vector or by distance.
It also means that a phone at rest costs no geometry.

The rule changed three times, each after a run with rough phones:

| What we saw | Cause | Change |
|---|---|---|
| Ansel Central: 7.7% short in those present, and its city's windows under 10 minutes 35% short | A road runs through it, and taxis used up their six entries by mid-morning | Driving in after a whole slot away is free. Present became 3.9% short. Hours on the road show in the cells anyway, and a 30-minute drive gains three entries at most. |
| Quay Station: 4% of residents missing all night | Probably drivers who lived there, whose last entry found no ration and was ignored to its end | A rationed stay tries again each slot. The entries are as few. |
| An independent observer was sure of 2.9% of 8-hour stays in nested places, against a target of 2% | One stay was 2.3 visits: two poor fixes in a row, a poor fix and then silence, or a phone switched off | The first two end nothing, which leaves 1.7 visits. And more noise: below. |

The squared distance of an 8-hour stay, as a mean over 60 rough phones. The cells add 0.68, and 2% is about 1.25 in all.

| Deviations of present, visits and ladder | Present | Visits | Ladder | Sum |
|---|---|---|---|---|
| 10, 12, 20 (the model's), old rule | 0.34 | 0.44 | 0.14 | 0.92 |
| 10, 16, 20 | 0.33 | 0.18 | 0.14 | 0.64 |
| **12, 18, 20** | 0.23 | 0.14 | 0.14 | 0.51 |

That cost the target for 150 to 499 present: a median error of 2.8 to 2.9% on the tuning seed before, and 4.3% on the unseen one after, against 4%. Privacy wins.

## Passers-by can't be counted to 1%

The model's phones walked in and stayed. In the simulator, roads run along Quay Station's outline and through Ansel Central, and a car is inside for one report or none.
We tried stricter tests of an entry, on 45 minutes of 400,000 phones. These are errors in different visitors, before any noise:

| A phone has entered when | Quay Station | Ansel Central | The busiest street stop, Halvern |
|---|---|---|---|
| **Any position is inside** | +9.1% | +4.7% | −7.7% |
| A new report is, not a carried one | +8.6% | −0.4% | −22% |
| It is 5 m inside | +7.1% | +0.7% | −24% |
| It is 10 m inside | +4.6% | −3.7% | −42% |
| Two epochs in a row are | +3.6% | −24% | −75% |

None wins everywhere, so the plainest stays, and the range widens with the share of visitors that may only be passing. `min_stay` is the cure: it takes the median error
at the landmarks from 1.8 to 4.3% down to 0.6 to 1.2%. The unseen seed then showed a worse case, which the range does not cover: quiet places that read double or more,
probably because a sliver of the traffic on a busy road beside them strays in. A margin that depends on speed and on a fix's own accuracy is the next thing to try.

## A shard's memory

Two holders must compute the same state, and a step can't cost a day's visitors. So visitors are in sorted runs that are merged as in an LSM tree, 16 bytes each, and the next
state shares the large runs. Copy-on-write chunks were not built: 200 scattered changes would copy 400 KB a shard each epoch.

For one of 128 shards of the country (781,000 phones, 74,000 of them in 10,000 places), on a busy machine:

| | A step |
|---|---|
| JTS's STRtree and point locator, watching 120 m around in 180 m squares | 85 ms |
| 80 m in 46 m squares, and shorter rows | 86 to 177 ms as the machine got busier; 2.6 MB less state |
| **A hash of squares to flat arrays** | 46 to 66 ms |

An empty step takes 0.2 µs. A slot's last epoch reads every record, 40 ms a shard, and its ladders' noise takes 0.4 s for all places.

When a shard's memory is lost, blocks say since when it is whole, and a window is cut there. Scaling the ladder up by the share of shards lost would be closer, but `max` would be a guess.

## The forecast

Constants were fitted on seeds 1 and 2. Errors are ratios to that of "the same as now", 5 / 15 minutes ahead, at 4 million phones:

| | Stadium | Quay Station | Ansel Central |
|---|---|---|---|
| The last minute's trend if it is clear, or else slower trends and a pull back to the mean | 0.19 / 0.31 | 0.96 / 0.92 | 1.06 / 1.04 |
| The same with 5-minute means and a periodic term for trains | 0.17 / 0.30 | 0.97 / 0.94 | 1.06 / 1.06 |
| **The slow trend only while the last minute agrees with it** | 0.17 / 0.30 | 0.84 / 0.77 | 0.92 / 0.88 |

The first two had to distrust the slow trend everywhere, because a stadium stops filling at once. The periodic term's weight went to zero: 5 and 15 minutes are whole headways,
so "the same as now" already has it.

## The full tables of release 0.5.0

[The manual](../docs/reference/accuracy.md) gives the worst of these figures.
A place under about 220 m across has a wide range of visitors because its rim must cover the minimum area, so those who pass through look like strays.

```sh
./study PlaceStudy 400000/4/1301 4000000/1/1301   # no tuning used these seeds; about 40 minutes of CPU
```

The product's own classes count 32 hours of two match days, and release them under six secrets. Windows are from 2 minutes to 24 hours long.
*Landmarks* are the station and the stadium. *Streets* are seven squares of 110 and 220 m, one of them on the busiest road. *Stayers* are visitors with a `min_stay` of 1 minute.

Errors are median / 95th percentile, and a range's width is the median, all as shares of the truth. A row has 192 to 25,000 answers, but rests on few places.
The ranges are made to hold at the worst places, so at most they hold far more often than nine times in ten.

At 4 million phones:

| Question | Halvern: error | In range | Width | Port Ansel: error | In range | Width |
|---|---|---|---|---|---|---|
| Landmarks: present, 500+ | 1.0 / 6.5% | 98% | 13% | 1.0 / 4.6% | 100% | 13% |
| Landmarks: present, 150 to 499 | 6.3 / 17.9% | 100% | 74% | 2.9 / 9.7% | 100% | 40% |
| Landmarks: visitors, 500+ | 3.9 / 10.9% | 100% | 39% | 1.6 / 7.9% | 100% | 40% |
| Landmarks: stayers, 500+ | 0.9 / 4.6% | 100% | 18% | 0.8 / 4.0% | 100% | 19% |
| Landmarks: stayers, 150 to 499 | 14.4 / 39.4% | 96% | 98% | 4.7 / 17.6% | 99% | 60% |
| Streets: present, 150+ | 6.3 / 16.6% | 100% | 63% | 4.4 / 13.2% | 100% | 51% |
| Streets: visitors, 500+ | 6.9 / 19.5% | 100% | 144% | 3.9 / 39.0% | 100% | 151% |
| Streets: stayers, 500+ | 3.5 / 24.8% | 100% | 145% | 2.6 / 8.6% | 100% | 89% |

At 400,000:

| Question | Halvern: error | In range | Width | Port Ansel: error | In range | Width |
|---|---|---|---|---|---|---|
| Landmarks: present, 500+ | 0.6 / 4.7% | 100% | 18% | 0.7 / 4.5% | 100% | 20% |
| Landmarks: present, 150 to 499 | 4.5 / 14.1% | 100% | 52% | 4.2 / 13.1% | 100% | 54% |
| Landmarks: visitors, 500+ | 4.6 / 13.5% | 100% | 61% | 3.1 / 12.1% | 100% | 56% |
| Landmarks: stayers, 500+ | 1.1 / 4.8% | 100% | 32% | 1.0 / 5.5% | 100% | 31% |
| Landmarks: stayers, 150 to 499 | 6.6 / 25.8% | 99% | 72% | 6.8 / 19.7% | 99% | 68% |
| Streets: present, 150+ | 3.4 / 11.6% | 100% | 51% | 5.8 / 16.6% | 100% | 73% |
| Streets: visitors, 500+ | 4.0 / 21.2% | 100% | 196% | 2.6 / 23.0% | 100% | 171% |
| Streets: stayers, 500+ | 3.2 / 16.0% | 100% | 253% | 5.6 / 12.2% | 100% | 280% |
| A quiet day: visitors, 400 to 1,200 | 13.6 / 185.5% | 100% | 65% | 11.3 / 172.6% | 100% | 145% |
| A quiet day: stayers, 400 to 1,200 | 8.7 / 18.6% | 100% | 286% | 5.3 / 11.5% | 100% | 273% |

### Squares beside roads

`./study PlaceErrorStudy 400000/1/1301` counts 57 places in each city, with no holdback. Most are squares of 110 to 300 m, placed with no regard to roads.

| Question | Places | In range | Places where that is under 70% | Width |
|---|---|---|---|---|
| Present | 58 | 99% | 1 | 18% |
| Visitors | 114 | 99% | 0 | 35% |
| Stayers | 108 | 100% | 0 | 22% |

## The table of release 0.7.0

```sh
./study PlaceStudy 400000/4/2301 4000000/1/2301   # about 40 minutes of CPU
```

The study asks about windows of 2 minutes to 24 hours, on seeds that no tuning used. *Landmarks* are the station and the stadium. *Streets* are seven squares of 110 and 220 m.
*Stayers* are visitors with a `min_stay` of one minute.

Each figure is the worst of two cities at two sizes, [as for areas](../docs/reference/accuracy.md), and rests on few places. The quiet day is of 400,000 phones only.

| Question | True number | Error: median / 95th percentile | In range | Width |
|---|---|---|---|---|
| Landmarks: present | 500+ | 1.2 / 6.1% | 99% | 20% |
| Landmarks: present | 150–499 | 5.1 / 15.2% | 100% | 56% |
| Landmarks: visitors | 500+ | 4.3 / 13.4% | 100% | 55% |
| Landmarks: stayers | 500+ | 1.1 / 5.4% | 100% | 31% |
| Landmarks: stayers | 150–499 | 8.4 / 26.4% | 99% | 80% |
| Streets: present | 150+ | 10.7 / 21.1% | 100% | 101% |
| Streets: visitors | 500+ | 10.0 / 707.8% | 100% | 186% |
| Streets: stayers | 500+ | 25.3 / 31.4% | 100% | 299% |
| Quiet day: visitors | 400–1,200 | 6.3 / 22.9% | 100% | 194% |
| Quiet day: stayers | 400–1,200 | 7.9 / 27.4% | 100% | 299% |

`./study PlaceErrorStudy 400000/1/2401` places squares with no regard to roads, and counts them with no holdback. Their ranges hold about 99% of the time.
At one place of 104, the range of stayers holds under 70% of the time.
