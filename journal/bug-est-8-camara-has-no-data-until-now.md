# est-8: CAMARA said "no data" for a period that ends at the caller's clock

**Found by** the `partner` tester, a model. The miscounted scenarios were a known limit.

**How it showed.** 3,000 phones were at a venue for 15 of the last 20 minutes, and had left. A period that ended 8 s after Throng's `now`, as any real
clock does, got `TIME_INTERVAL_NO_DATA_FOUND` and `NO_DATA`, with no gap and coverage 1.

**Cause.** Two things. The forecast of an area that is now blank was "unknown", and one such epoch voided the window's estimate. And `CoverageThreshold`
guessed the reason for a null estimate from the count: k or more had to mean slow storage.

**Fix.** The first went with the rework of estimates, in which a blank area's forecast is blank (`Grounds`). The guess is gone too: an estimate is now
`TOO_FEW` or `UNKNOWN`. Both are `null` in the partner API, and CAMARA says "no data" only for the second. So a forecast that storage was too slow for is
now "no data" even where the count is under k, as camara.md always said.

**The scenarios.** Density's 422.03 and the device count's 20 passed only with a `sink` that they don't send. They expect a second limit, past which even a callback
can't answer. Throng has no callbacks, so such a limit would be a number made up for the test. camara.md now counts both as failing: 25 of 28, and 17 of 21.

**Test.** `DeviceCountTest.aPeriodThatEndsJustAfterNowCountsACrowdThatHasLeft`. It was written after the rework, and was not run on the code before it.
