# cover-93: a small source's hole made ground outside its declared area `false`

**Found by** `FreshnessIT`, whose two runs both failed in the same epoch, though they had passed an hour before.

**How it showed.** The checker's unruly feed had a hole of two epochs. In the second, much of the city read `false` with no `coverage`, though that source is declared to serve one corner.

**Cause.** A source that lacks too few phones to locate is taken to lack them wherever its other phones stand. That guess took no notice of a declared area.

I first blamed the newest change, for [cover-91](bug-cover-91-a-small-town-that-lags.md). But a checked run's clock starts at the last whole hour, and its rows are drawn by epoch.
**So one seed is a different load in each hour,** and the hour before had another.

**Fix.** The guess is cut to the declared area. Phones that are missing in numbers that show are still stated wherever they are.

**Test.** `FreshnessIT` passed in the same hour, with the same hole. `DeclaredAreaTest` has such a hole in virtual time, and fails without the fix.
