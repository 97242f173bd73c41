# core-53: a new gateway is ready before it has read the past

**Found by** the benchmark of a city with 90 days of history.

**How it showed.** In the first 20 s, counts took up to 10 s.

**Cause.** `WarmUp` fetched the earlier days only around random objects, and stopped after 30 s. If the newest epoch was a gap, it fetched none. The first forecast anywhere else waited while its tiles' past was read.

**Fix.** After the made-up questions, `PastSweep` reads the earlier days around every tile that has objects in the last counted epoch, and then those of every place. The gateway is ready only then.

**What failed.** Sweeping by made-up forecasts. They also start on the next hour's past, and that reading went on after the gateway was ready (`LongWindowTest`).

**Test.** `FirstForecastTest`, in which the first area took 1.5 s before, and the next 0.4 s. Thin links stand for a city's volume of data.

**On real processes,** with 90 days of a city's history, 500,000 live phones and five shared cores, a new gateway was asked 60 forecasts in its first 6 s. Each row is one run.

| Code | Ready after | Median | Slowest |
|---|---|---|---|
| Before | 3 s | 0.02 s | 3.1 s |
| With the sweep, next in the same cluster | 42 s | 0.04 s | 0.09 s |
| With the sweep, as the first gateway of a cluster that had just started | 46 s | 2.9 s | 4.8 s |

The last row was not traced. Its storage servers were cold, as they were in the first row, so the second row overstates the gain.

**Cost.** A gateway with over 20 hours of history can be ready up to 90 s later.

**Not covered.** The sweep ends after those 90 s. Of a country it reads only 16 partitions, as the rest of the warm-up does. A gateway that started before any data does not sweep.

## Trying to show the last row again

A whole cluster was started three times, with 15 days of history, 500,000 live phones and three cores. Its first gateway was ready after 36 to 39 s, and the slowest of 60 forecasts took 0.16, 0.17 and 0.27 s.
So that row is still not traced.

## After an outage of hours

The sweep read the hours around the newest stored epoch. A gateway that started before the proxies had published again read the wrong ones: its first area took 1.7 s, and the next 0.6 s.

**Fix.** Under the wall clock it sweeps for the hour that storage's clocks show. Under either clock it sweeps again when epochs go on after more than an hour.
For tiles it also reads the next hour's past if that is under 25 minutes away, and today's marks. A start just before the hour may have been the untraced row, but that was not shown.

**What lost.** Turning unready for the second sweep. Every gateway would do so at once, and hold back every answer about the past.

Reading those two for every place as well ran a gateway with 10,000 places out of its 96 MB, in `ManyPlacesIT`. The cache of subjects' hours now also goes by the heap's size.

**Test.** `FirstForecastTest.soHasOneThatStartsBeforeTheFirstEpochAfterAnOutageOfHours`. It was not run on real processes.
The class used to allow the first area 1.5 times the second's time. The second now takes a tenth of what it did, so it allows the first 0.6 s, and no call for an earlier day's tiles.

**Cost.** Up to 90 s of background reading after such an outage. A forecast that comes before the sweep has reached its tiles still waits for them.
