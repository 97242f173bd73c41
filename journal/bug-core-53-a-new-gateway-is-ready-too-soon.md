# core-53: a new gateway is ready before it has read the past

**Found by** the benchmark of a city with 90 days of history.

**How it showed.** In the first 20 s, counts took up to 10 s.

**Cause.** `WarmUp` fetches the earlier days only of the busiest tiles, and stops after 30 s. The first forecast anywhere else waits while its tiles' past is read.

**It is open.**

**Test.** `FirstForecastTest` is expected to fail: the first area takes 1.5 s, and the next 0.4 s. Thin links stand for a city's volume of data. It shows the wait for storage, but not the cost of cold code, which the simulation lacks.
