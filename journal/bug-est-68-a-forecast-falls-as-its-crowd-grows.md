# est-68: a forecast halves for a minute as its crowd grows

**Open.** Found by a model tester, on the map.

**How it shows.** A station had 122, with a forecast peak of 742. Ten seconds later it had 190, and the peak was 347. The truth, 980, stayed in range.

**Cause.** `Course.trend` tells a trend from a step by its flattest third. Past that limit it divides by the whole change, so more arrivals give less trend.
A unit test shows that. The tester's own run was not traced, and roughness may have a part in it.

**Tried.** Nothing yet. Capping the trend, in place of shrinking it, would be the first thing to try. It must not carry a train's step on.

**Test.** `ForecastTest.moreArrivalsDoNotLowerTheForecast`, marked as expected to fail.
