# Sharpness: widening, motion tables, cell sizes and `visits`

## The problem

Every user who keeps a vector has to find k − 1 others with the same one, and so ends up in a wider region. Vectors are paid
for in the sharpness of people present. The first design was chosen from a snapshot model; this is the same choice measured
on the real cloak and index.

## Other designs

The study, which release 0.3.0 has as `./study WideningStudy`, took seed 1 and five minutes from 17:00, on random areas 250 m to 2 km across that hold 500 or more people.
Errors are median / 95th percentile. These tables were taken before `visits` had its drift (below), so that column shows what
the vectors alone are worth. A design that drops a class makes those movers still, in their own cell. "Drop slow classes
sooner" keeps the four speeds up to 200, 400, 800 and 1,600 m.

Halvern, 400,000 phones:

| Design | Present | Present, 500 m | Width | Visits | Straight lines, +5 min | With a vector | Refused | Objects |
|---|---|---|---|---|---|---|---|---|
| As shipped | 2.1% / 7.7% | 3.7% / 9.3% | 167.6% | 11.1% / 31.8% | 2.9% / 9.8% | 6.7% | 0.8% | 12,415 |
| Margin 0 | 1.9% / 8.0% | 4.1% / 9.7% | 159.1% | 10.8% / 31.1% | 2.7% / 9.9% | 6.7% | 0.8% | 13,428 |
| Movers with no group join their cell | 1.6% / 7.1% | 3.6% / 9.4% | 139.3% | 10.7% / 30.0% | 2.5% / 9.0% | 6.7% | 0.8% | 13,950 |
| Drop slow classes sooner | 1.4% / 6.2% | 3.5% / 9.1% | 115.2% | 18.3% / 34.2% | 2.2% / 8.8% | 2.2% | 0.8% | 13,784 |
| Drop the class after 400 m | 1.2% / 5.3% | 2.6% / 7.4% | 109.4% | 25.1% / 46.4% | 1.9% / 7.3% | 0.5% | 0.8% | 13,698 |
| Drop the class after 100 m | 1.2% / 5.2% | 2.5% / 7.5% | 108.5% | 25.8% / 47.1% | 2.0% / 6.8% | 0.2% | 0.8% | 13,679 |
| No vectors | 1.2% / 5.2% | 2.5% / 7.5% | 108.5% | 26.6% / 48.4% | 1.9% / 6.8% | 0.0% | 0.8% | 13,675 |
| Speeds [1.4, 14.0] | 1.9% / 7.4% | 3.4% / 8.6% | 164.4% | 9.9% / 26.5% | 2.6% / 9.9% | 9.0% | 0.8% | 12,791 |
| Speeds [1.4, 9.0, 20.0] | 2.0% / 7.8% | 3.6% / 9.5% | 167.4% | 12.3% / 30.9% | 2.7% / 10.1% | 7.6% | 0.8% | 12,558 |
| Speeds [1.3, 7.0, 14.0, 23.0] | 2.1% / 7.9% | 3.6% / 9.6% | 168.1% | 11.4% / 33.0% | 3.0% / 10.0% | 6.5% | 0.8% | 12,369 |
| Speeds [1.3, 4.0, 7.0, 12.0, 17.0, 24.0] | 2.1% / 7.9% | 4.3% / 10.2% | 168.2% | 14.5% / 37.1% | 2.7% / 9.7% | 5.2% | 0.8% | 12,142 |
| Cells of 100 to 800 m | 2.4% / 9.2% | 3.6% / 9.2% | 135.7% | 21.8% / 41.1% | 2.8% / 11.3% | 2.0% | 3.0% | 11,067 |
| Cells of 100 to 3200 m | 2.3% / 8.4% | 3.5% / 9.6% | 212.8% | 6.6% / 23.2% | 2.9% / 10.3% | 12.3% | 0.2% | 13,473 |
| Cells of 50 to 1600 m | 2.1% / 7.8% | 3.2% / 8.5% | 166.8% | 11.1% / 31.7% | 2.8% / 9.8% | 6.7% | 0.8% | 12,711 |
| Cells of 200 to 1600 m | 2.2% / 8.1% | 4.4% / 10.9% | 172.6% | 11.2% / 30.7% | 3.0% / 10.1% | 6.7% | 0.8% | 11,053 |

Halvern, 4 million phones:

| Design | Present | Present, 500 m | Width | Visits | Straight lines, +5 min | With a vector | Refused | Objects |
|---|---|---|---|---|---|---|---|---|
| As shipped | 1.7% / 12.2% | 4.2% / 13.8% | 130.0% | 5.3% / 43.9% | 2.7% / 15.5% | 15.4% | 0.0% | 99,228 |
| Margin 0 | 1.7% / 12.2% | 4.0% / 13.7% | 126.1% | 5.5% / 43.4% | 2.6% / 15.3% | 15.4% | 0.0% | 102,376 |
| Movers with no group join their cell | 1.6% / 11.8% | 4.0% / 13.5% | 119.4% | 5.3% / 43.2% | 2.7% / 15.3% | 15.4% | 0.0% | 102,392 |
| Drop slow classes sooner | 1.4% / 11.1% | 3.5% / 12.6% | 90.3% | 8.9% / 40.0% | 2.3% / 14.4% | 8.8% | 0.0% | 97,245 |
| Drop the class after 400 m | 1.2% / 10.0% | 3.2% / 10.8% | 84.6% | 13.0% / 44.9% | 2.2% / 14.1% | 7.3% | 0.0% | 96,891 |
| Drop the class after 100 m | 1.0% / 8.7% | 2.7% / 8.6% | 77.4% | 26.6% / 65.0% | 1.7% / 11.5% | 1.5% | 0.0% | 87,757 |
| No vectors | 1.0% / 8.7% | 2.7% / 8.6% | 77.5% | 31.8% / 73.4% | 1.7% / 9.7% | 0.0% | 0.0% | 85,607 |
| Speeds [1.4, 14.0] | 1.5% / 11.4% | 3.9% / 12.7% | 121.5% | 7.1% / 39.3% | 2.5% / 14.6% | 16.2% | 0.0% | 100,499 |
| Speeds [1.4, 9.0, 20.0] | 1.6% / 12.3% | 4.3% / 14.0% | 128.7% | 7.7% / 42.3% | 2.7% / 15.8% | 15.6% | 0.0% | 99,458 |
| Speeds [1.3, 7.0, 14.0, 23.0] | 1.7% / 12.7% | 4.3% / 14.2% | 131.7% | 5.3% / 50.1% | 2.8% / 15.8% | 15.3% | 0.0% | 98,913 |
| Speeds [1.3, 4.0, 7.0, 12.0, 17.0, 24.0] | 1.8% / 13.2% | 4.6% / 15.2% | 139.7% | 7.1% / 51.4% | 3.0% / 15.9% | 14.5% | 0.0% | 97,503 |
| Cells of 100 to 800 m | 1.7% / 12.2% | 4.3% / 13.8% | 113.0% | 8.1% / 42.8% | 2.6% / 15.3% | 11.9% | 0.2% | 93,328 |
| Cells of 100 to 3200 m | 1.7% / 12.2% | 4.2% / 13.8% | 147.8% | 4.9% / 46.7% | 2.7% / 15.5% | 17.0% | 0.0% | 101,856 |
| Cells of 50 to 1600 m | 1.5% / 10.1% | 3.4% / 12.3% | 120.3% | 5.4% / 43.0% | 2.5% / 14.1% | 15.4% | 0.0% | 129,958 |
| Cells of 200 to 1600 m | 2.5% / 19.8% | 6.3% / 19.1% | 159.3% | 5.9% / 46.1% | 3.5% / 21.5% | 15.4% | 0.0% | 62,438 |

Port Ansel ranks them in much the same way. It gains more from 50 m cells at 4 million phones (1.0% / 7.4% against
1.5% / 11.0%), and from two speeds at 400,000 (`visits` 11.2% against 16.4%).

No design wins on every count, so the defaults stay.

- **Dropping classes early** sharpens people present by a third or more, and multiplies the error of `visits` by two to six.
- **Movers with no group joining their cell** is the one change that costs no accuracy: a quarter off the median error at
  400,000 phones, and next to nothing at 4 million. But a lone driver could then tip a 100 m group, where now they can tip
  only a tile. That is the wrong thing to pay with, for an error that already meets its target.
- **Fewer speeds** keep more vectors in a thin city, and misstate them in a dense one. Six speeds keep the fewest, and gain nothing. A table
  moved towards Halvern's own road speeds (1.3, 7, 14, 23) gained nothing.
- **A 3,200 m tile** keeps more vectors and refuses fewer phones, but widens `min` to `max`. For a thin network it is worth
  setting. An 800 m tile refuses nearly four times as many.
- **Cells under 100 m** are what would cut the 95th percentile at 4 million phones, and the minimum area forbids them.

A wrong guess: that straight lines would earn their keep in steady traffic. With no vectors at all, which is "the same as now",
the count five minutes on is better than with them. People on roads turn, and others take their place.

## Estimators for `visits`

Those present plus the vectors' inflow came out 22% to 34% short at 400,000 phones. Only 7% of phones keep a vector there,
against 15% at 4 million; the other movers are in their tile's mixed object, which stands still.

Median error on seed 2, over 20 minutes, for Halvern / Port Ansel at 400,000 phones:

| Estimator | 03:00 | 12:00 | 17:00 | 21:00 |
|---|---|---|---|---|
| Inflow alone | 1.2 / 1.2 | 25.9 / 33.9 | 24.3 / 32.0 | 13.8 / 18.1 |
| Inflow × 1.3 | 1.2 / 1.2 | 19.6 / 27.5 | 16.6 / 25.1 | 13.8 / 18.1 |
| Plus a flow for each metre of outline, rising with the inflow | 1.2 / 1.2 | 15.2 / 15.5 | 12.3 / 16.8 | 13.3 / 17.7 |
| Plus mixed objects drifting at 7 m/s | 15.4 / 12.4 | 8.9 / 10.4 | 10.3 / 11.2 | 9.5 / 4.8 |
| **Plus drift at 8 m/s, at most 4 × the inflow** | 1.2 / 1.2 | 11.7 / 11.2 | 11.2 / 12.4 | 13.7 / 18.0 |

A factor overshoots at 4 million phones, by 11% to 12%. A flow along the outline would invent traffic around one walking
group in an empty town. Drift comes from users who are really stored, and is linear, so roll-ups can sum it. Unlimited, it has
sleeping suburbs visited all night, which the first trial, at the evening peak only, did not show. With the limit it needs a
sum of its own beside the inflow, and it gives up the late evening, when movers are about but none keeps a vector.

Small areas stay poor under every estimator. A 250 m area either has the avenue in it or has not, and a region of 400 m or
more does not say which.

## A floor for `visits`

The estimate could be under `peak.count`, which no true number of visits can. The accuracy study's windows were moved to other
times of day (seed 101, and 102 too at 17:00; areas of 500 or more people; Halvern / Port Ansel at 400,000 phones):

| 20 minutes from | Answers under their peak | By at most | Median error | With the peak as a floor |
|---|---|---|---|---|
| 14:30, as the stadium fills | 4% / 8% | 9% / 6% | 10.5% / 12.1% | 10.5% / 12.1% |
| 17:00 | 3% / 5% | 10% / 9% | 9.6% / 10.7% | 9.6% / 10.7% |
| 21:00 | 79% / 93% | 9% / 7% | 12.9% / 17.9% | 11.8% / 16.4% |
| 03:00 | 98% / 99% | 6% / 6% | 1.1% / 1.1% | 1.1% / 1.1% |

The guess had been that the filling stadium would be the worst case. It is never under its peak, since its crowd is dense enough to
keep vectors. The bad case is a feed that gives no speeds: 480 phones that appeared in a 60 m circle gave 12 visits and a peak of 301.

A second disorder showed in a service area of one whole tile and three slivers. Each left 19 users to the rest object, the whole tile
had four fifths of its region, and so that tile had a `count` of 80 and a `max` of 43.

Both fixes change closed answers, which are promised for ever. A mark in each manifest would switch by itself, but it would have to be
in the ledger's entry too, and older nodes would refuse both in a rolling upgrade. An added field would leave `count` wrong. So the
switch is a time among the cluster's fixed parameters: 1970 for a new cluster, and the operator's choice for an old one.
