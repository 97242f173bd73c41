# est-66: CAMARA's device count had its own forecast, and hid its doubt

**Found by** a model tester, and by a model that read the documents.

**How it showed.** After four weekday rushes and a quiet weekend, `/v1/count` forecast 1,058 for Monday's, and CAMARA 330. CAMARA also gave 56 for a lone crowd of 330, with no range.

**Cause.** It shared a plan with the density cells, which learn only from 1, 7 and 14 days ago. And it gave any estimate, however wide its range.

**Fix.** It learns from the same days as a count. It gives no count if the range is over twice as wide as the value, from estimator 2 on.

**Tests.** `LearnedForecastTest.aDeviceCountLearnsFromTheSameDays` and `LoneCrowdTest.aDeviceCountIsGivenOnlyIfItCanStandWithoutItsRange`.

**Cost.** Many areas under 500 m across get `TIME_INTERVAL_NO_DATA_FOUND`. [The manual](estimator-3.md#through-a-running-cluster) has the share for each kind.

**The first rule withheld too much.** A village in a quiet square has a range that is wide only upwards, and a good value. In cities of 200,000 it withheld 12% of 1 km squares and 13% of 2 km squares, none of which was off by a factor of two.
The range must now also reach under half the value. That withholds 0 and 1% of them, and let no more counts through that were so far off.
Under coarse positions the first rule stays: a model tester got a plain 191 there, for 3,187.
Asking for three times the value instead still withheld 8%, and let through 10% of the squares beside a line with such an error.

**It then withheld forecasts.** For the same station, `/v1/count` gave 952, in a range of 222 to 2,243, and CAMARA `TIME_INTERVAL_NO_DATA_FOUND`. A forecast's range always holds that nobody else comes, so its low end says nothing of its worth.
A wide forecast is now given if the area's present count would be, and its top is at most three times its value or the present's top. That also withholds a forecast of 300 when 6,000 may come, which was given.
The specification has no other status for a number that can't be told. Three is a judgement, and was not fitted. Such a request costs one more count. `DeviceForecastTest` has both cases.

**Not covered.** A phone that leaves and returns counts twice, since storage can't link its reports. Density cells still learn from three days.
