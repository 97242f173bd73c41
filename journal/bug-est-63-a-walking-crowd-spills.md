# est-63: where people walk, a drawn outline's range missed

**Found by** a model tester, who drew outlines around twelve platforms in a simulated city.

**How it showed.** Ten of the twelve ranges missed. 1,933 people read 542 (183 to 1,644).

**Cause.** Walkers are released only in regions from 200 m up, and riders from 400 m. The estimator spread them over those regions, mostly outside the outline.
Its range was a variance fitted to random squares, where such errors cancel. Along a crowd's edge they all have one sign. Leans covered only regions of up to 200 m.

**Fix.** Estimator 2 compares each cut region's own weight with that of its uncut neighbours of the same size. For each side of the outline, storage adds up a `Spill`:
the users who were put there, those who could be compared, and their excess. The excess as a share is the *contrast*. It is near 0 for a random square, and near 1 along a crowd's edge.
The range then holds that share of the spill, times 3, being on the other side. The contrast is first raised to a power that grows with the area's breadth.

It needs no motion classes, so it serves standing, walking and riding alike, and heat maps and forecasts get it too. It is not free of fitted constants: there are five.
They were chosen on seeds 1 and 2, for 100,000 to 4 million phones, so that each kind of area held and squares of 1 km grew by under a quarter.
[The manual](estimator-3.md#moving-and-small-crowds) has the figures on other seeds.

New epochs name estimator 2 once the cluster's version is 6. A gateway asks storage for the spills only about such epochs, by two new calls, so it still works with servers of 0.5.0.

**Tests.** `CrowdTrialTest` and `EstimatorStampTest`. On a real cluster, none of the tester's twelve platforms misses now.

**Cost.**

- Ranges of small areas are wider, since a small square beside a crowd has the same objects as one around it. In a city of 200,000, the median width of busy squares went from 34 to 93% of the truth at 500 m,
  from 28 to 34% at 1 km, and from 17 to 18% at 2 km. `low` is often near `min` for a venue.
- Random squares now hold 98% of the time. So `TrialsTest` bounds their width, where it had bounded their share by 97%.
- Counts have 17 columns for 11, and each cut region takes more work. That time was not measured.

**Tried, and dropped.**

| Attempt | Result |
|---|---|
| Hold all walkers of cut regions on either side, and riders too under 400 m (a review's rules) | Four kinds held 77 to 86%. A dense city's 250 m squares were five times as wide. |
| Add each level's excess to the range, the whole tile's included | Squares of 1 km were twice as wide. |
| Keep each level's excess from going negative | Lone wide crowds held 70 to 78%, and the ground around walkers 53 to 76%. |
| One power of the contrast for any breadth | A dense city's platforms held 84 to 89%, and a thin city's 1 km squares grew by a third. |
| Always allow for an unseen crowd of 230 | Small crowds among 500 phones a km² gained about four points, but quiet 500 m squares were up to twice as wide again. |
| Move `value` by the excess | A walking venue's error fell only from 30 to 27%, a platform's not at all, and that of 1 km squares rose from 3.8 to 4.4%. |

The range above was then replaced, for [est-67](bug-est-67-other-ranges-that-miss.md).

## The value

Moving `value` by the excess had failed, because an area beside a crowd has the same excess as one around it. A boosted tree, trained in one city, cut a walking platform's error in the other from 66 to 7%. So the objects do tell.
What tells is the correlation between the 200 m regions' extra users and their shares of the area: 0.99 for a platform, 0.63 for a strip beside it, and 0.2 for a random square.

`OutlineFit` turns that into a belief, and moves `value` towards all the extra users of the cut 400 m regions being inside. An area within one region fits any crowd, so belief also needs its shares to be spread.
Its constants were chosen on seeds 1 to 4. [The manual](estimator-3.md#moving-and-small-crowds) has the result on others. Squares of 1 km kept their median error.

| Median error | Before | 200 m regions alone | With the cells' misfit too |
|---|---|---|---|
| An evenly filled platform | 64% | 7% | 7% |
| An evenly filled venue | 22% | 5% | 5% |
| The middle third of that venue | 31% | 55% | 32% |
| A walking platform among 4 million phones | 57 to 66% | 18 to 30% | 38% |

The last column was kept. It costs dense cities some of the gain, since their other phones spoil the cells' fit. Taking the background from the cells gave 29 to 37% there, and was not built.
One middle of a venue in ten is still off by over 120%, where it was 70%. Riders are released too coarsely for the fit, and still read up to 70% low.

The fit then made a drawn stadium worse. It gathered the fans outside, so 3,160 read 4,917, and the first day's forecast error rose from about 0.45 to 1.00.
So it now yields to a clear lean in an area two cells broad. The venues' rows above are from before that.

A model tester then found that an empty platform 20 m wide, 10 m from a full one, got its whole crowd. Both cut the same regions.
So the fit is undone for such narrow strips, which read as low as before. `LeanTest` has that.

`CrowdTrialTest.anOutlineAroundAPlatformReadsNearlyAllItsWalkers` shows it.
