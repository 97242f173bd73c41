# est-11: an area's forecast was 3.7 times all the phones there are

**Found by** the `clients` tester, a model, after a review had pointed at it.

**How it showed.** 5,000 had come four minutes before, and stood still. The forecast was 22,030, in a service area of 6,000, and CAMARA gave that bare number.

**Cause and fix.** Those of [est-3](bug-est-3-a-step-read-as-a-trend.md): the difference of two epochs was carried on, with no cap. Areas now share `Course.trend` and the cap with named places.

**Tests.** `AreaEstimateTest.aFeedThatStartsIsNoTrend`; `PlaceForecastAnswerTest.aRealTrendStopsAtAllThePhonesThereAre` for the cap.

**A crowd that has just stopped.** One that grew for five minutes and stopped within the last was still taken to grow: 19,044 for 6,090. Now growth is dropped from the value once 30 s have brought none where more than chance was due
(`Course.stopped`), and stays in the range. `AreaEstimateTest.aCrowdThatStoppedGrowingSoManyEpochsAgoStays` failed without it. A stop that is newer, or ends a trickle, can't be told from the holdback's noise; the range holds it.
It sometimes takes a lull for a stop: as Port Ansel's stadium fills, at 4 million phones, the error went from 0.23 / 0.44 of that of the same as now to 0.28 / 0.49.
