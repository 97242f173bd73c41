# est-50: an excluded crowd raises estimates far away

**Found by** a tester, a model. A town of 1,000 phones read 1,000 (918 to 1,005). Once 700 others stood on excluded ground 12 km away, it read 1,271 (931 to 1,529).
On a live cluster, a town of 2,000 went from 2,005 to 2,245, with `complete: true`. The ranges held the truth, but alerts and the manual go by the `value`.

**Cause.** The crowd is in the rest object, and so are the people of blank tiles. 700 on excluded ground and 700 on farms around the town were stored alike, so no estimator could be right about both.

**Fix.** While any ground is excluded, a manifest states the blank tiles' phones, held back by 160 ± 30. `OpenGroundRest` makes every area's `count`, `max`, `withheld_at_most` and `estimate` from that
and the number of releasing tiles. Only the whole service area reads the rest object's weight. `ExcludedRestTest` holds that a town's numbers are the same with and without 4,000 excluded phones.

| Option | Why not |
|---|---|
| State the excluded phones | It publishes the crowd to within 30, in a city of any size. The blank tiles' number leaves every releasing tile's holdback over it. |
| Give blank tiles nobody | One exclusion would empty the countryside. |
| Cap `max` by the rest object's weight, as before | A key 10 km away read the crowd from `max`. |

**Cost.** `max` is looser by k, and by more where few tiles release. In a small city storage [sees the crowd better](bug-leak-24-a-crowd-on-excluded-ground.md).
