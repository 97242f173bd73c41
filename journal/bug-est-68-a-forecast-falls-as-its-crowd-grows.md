# est-68: a forecast halved for a minute as its crowd grew

**Found by** a model tester, on the map.

**How it showed.** The demo's Stadium Station had 108, with a forecast peak of 758. Ten seconds later it had 192, and the peak was 348. A minute later it was 727.

**Cause.** The first guess, `Course.trend`, was a fault too, but not this one. Polling the demo showed that the peak fell whenever today was a little ahead of the one earlier match.
A lead of 3 in roots counts three times in the analogues' mismatch: in the level, and in both rises. So the match stopped being familiar, and the forecast fell back to "the same as now".

**Fix.**

- If today has more people than its analogues, and they went on to rise far beyond it, the tolerance grows by that rise. This moves only the value, and only upwards.
- If each third of the last five minutes rose beyond chance, a step on top caps the trend. It had shrunk it.

**Tests.** `ForecastTest.aCrowdThatIsALittleAheadOfYesterdaysIsStillExpected` and `moreArrivalsDoNotLowerTheForecast`.

**What failed.**

| Attempt | Result |
|---|---|
| Cap every trend | Noise beside a train's step passed for growth, and the range lost the train's leaving. |
| Widen the tolerance by any rise, for the range too | Dodger Stadium's error with one earlier game rose by 0.01. |

**Cost.** None showed on the real series. A lead can still lower a forecast whose crowd has little growth left.
