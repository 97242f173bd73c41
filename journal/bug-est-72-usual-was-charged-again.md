# est-72: each repeat of `usual` was charged in full

**Found by** a model tester of the fix of [est-64](bug-est-64-trains-between-the-marks.md), which caused it. No release had it.

**How it showed.** For a window of estimator 0 or 1, each repeat of `usual` on drawn areas paid for every epoch of the earlier weeks, though nothing was read.

**Cause.** `ForecastReader.usualCost` looked in the cache for hours that were read in full. Such windows read and cache only the five-minute marks.

**Fix.** The charge and the read both go by the window's estimator.

**Test.** `UsualCostTest`.

**Cost.** The gateway looks up that estimator before it charges the key. The summaries that it needs are cached for all questions.
