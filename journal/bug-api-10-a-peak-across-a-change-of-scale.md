# api-10: a peak in people across a change of scale

**Found by** [a model that tried the manual](alerts-and-reports-from-the-manual.md).

**How it showed.** With a scale of 2.5 and then 3, a window's peak was 15,098 people, though its last 65 minutes averaged 18,027. Its mean was 3.6% too low.

**Cause.** An answer was made in phones, and then scaled by the factor's mean over time. That is right only if the crowd is the same on both sides.
Points, forecasts, visitors, arrivals, heat maps and CAMARA's hours had the same fault. So had the peak of an area in several zones, whose crowd moves between them: a test had 221,200 for 560,000.

**Fix.** Each run of epochs with one factor is also counted by itself. A peak is the highest of the runs' own, and each other number's factor is weighted by that number in each run.
An area's zones are followed in up to 400 slices of its window, and its peak's factor is the most people over the most phones in those.

Scaling each epoch inside the sums would need no second count. It lost because hourly sums, their caches and every estimator would have to know of scales, and visitors are no sum of epochs.

**Tests.** Four in `PeopleTest` failed first. `DensityV1Test` has CAMARA's hour across a change. It was written after the fix.

**Cost.** A question in people across a change is counted twice. An area in zones reads a series of each piece, where it read a total.
Over more than 400 epochs a slice is five minutes or more, so a shorter rush into a zone of a higher factor is averaged.
