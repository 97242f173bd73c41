# est-14: a thin city got "no data" in place of "below threshold"

**Found by** the `clients1` tester, a model.

**How it showed.** 3,000 phones were spread too thinly for any tile to release. A device count said `TIME_INTERVAL_NO_DATA_FOUND`, with no gap and coverage 1.

**Cause.** The rest object gave the area a count over k, its estimate was null, and `CoverageThreshold` took that pair for slow storage.

**Fix.** The same as [est-8](bug-est-8-camara-has-no-data-until-now.md)'s: the estimate says why it is null. It costs nothing.

**Test.** `DeviceCountTest.aCityTooThinToReleaseIsBelowTheThreshold`, which failed before.
