# est-11: an area's forecast was 3.7 times all the phones there are

**Found by** the `clients` tester, a model, after a review had pointed at it.

**How it showed.** 5,000 had come four minutes before, and stood still. The forecast was 22,030, in a service area of 6,000, and CAMARA gave that bare number.

**Cause and fix.** Those of [est-3](bug-est-3-a-step-read-as-a-trend.md): the difference of two epochs was carried on, with no cap. Areas now share `Course.trend` and the cap with named places.

**Tests.** `AreaEstimateTest.aFeedThatStartsIsNoTrend`; `PlaceForecastAnswerTest.aRealTrendStopsAtAllThePhonesThereAre` for the cap.

**What is left.** A crowd that grew for five minutes and stopped within the last one is still taken to grow. The range holds the same as now.
