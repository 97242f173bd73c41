# est-33: those who came to a place with a `min_stay` while their feed was out were not in its range

**Found by** the `t-clients` tester, a model.

**How it showed.** One of two feeds was silent, and 1,500 of its phones walked in from 600 m away. For the `min_stay` after its return the place read 1,509 (1,428 to 1,599), at a coverage of 1, for 3,000.

**Cause.** `ProvedStays` went by the place's own coverage. But a phone is missed where it last was, and those who came were elsewhere.

**Fix.** The range also holds all who were missing in the districts within about 25 km, and no longer are.

**Test.** `UnprovedStaysTest.thoseWhoWereMissingElsewhereMayHaveComeMeanwhile`.

**Option that lost.** The whole service area's coverage says nothing of a small town in a large country, and too little of a place that one feed serves.

**Cost.** After a large feed's outage, `high` of every such place near it is of little use for a `min_stay` and a minute.
