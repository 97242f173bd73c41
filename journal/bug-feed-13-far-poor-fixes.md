# feed-13: Phones 400 km away were counted in the service area if their fixes were poor

**Found by** the clients tester, a model. 20,000 phones in Rome with an accuracy of 300 m made an area of 5,000 read 25,000. With one phone inside and 30 in Rome, storage got an object of weight 31 that held one user.

**Cause.** A poor position was dropped before anything asked where it was, and a report without a position counts in the area's total.

**Fix.** `PositionUse` tells three cases apart. A poor fix inside the area is in the total, as before. One that is further outside than its accuracy is `outside`. Any other is `inaccurate` and is not sent:
it can't be known to be one of k, nor to have left. Calling every poor fix beyond the edge `outside` was rejected, since it would erase a good position just inside.
The checker's model had the old rule, and follows the new one.

**Test.** `ReportValuesTest.aPoorFixAddsToTheTotalOnlyFromInsideTheServiceArea`.

**Limit.** A poor fix just inside the edge may be of a phone just outside, as a good one may.
