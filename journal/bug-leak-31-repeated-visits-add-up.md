# leak-31: comings and goings at known times add up

Open.

**Found by** [the observers](observers.md#what-a-places-notes-add), who were sure of 39% of a dozing phone's stays and 77% of repeated drives.

**Cause.** A place's noise is sized for one entry and one exit. Most of it is slow, so each further step at a known time adds as much evidence as the first.

Noise in the service area's total would hide when a phone dozes. But these observers are handed those times, and a driver's are not read from the total at all. So it can't change their figures, and it was not built.

**Test.** `ObserversTest.repeatedVisitsAreProvedNoMoreOftenThanAKnownDrive` is expected to fail: the observer is sure in 12 trials of 16.

## Three attempts

Each was patched into the proxies' own classes. `PlaceObserver`, told of the change, made 128 trials of each claim. The errors are from `PlaceStudy 400000/1/1301`, as Halvern / Port Ansel.

| | Shipped | Movers' faster spectrum | Twice the holdback of `present` and `visits` | Vehicles and waking phones are rationed too |
|---|---|---|---|---|
| Sure of a walker's 60 visits | 34% | 88% | 5% | 13% |
| Of 24 drives | 48% | 94% | 9% | 16% |
| Of a dozing phone's stay | 30% | 72% | 1% | 16% |
| Median error, 150 to 499 at a landmark | 5.1 / 3.9% | | 9.7 / 7.2% | 5.2 / 5.3% |
| Its 95th percentile | 15 / 12% | | 100 / 100% | 16 / 19% |
| Median error, present in a street | 3.4 / 6.1% | | 6.1 / 8.3% | 5.2 / 14% |
| 95th percentile, a street's visitors | 10 / 22% | | 13 / 24% | 44 / 62% |

Faster noise was a wrong guess. A visit lasts minutes, so noise that is fresh in each epoch averages away within it.

Twice the holdback beats these observers. But a place then needs about 150 phones to show at all, where it needs 86 now, and the error of small crowds nearly doubles. Evidence falls with the square of the noise, so four times the visits should show as much again.
The ration leaves people who are there uncounted, and still misses the target of 15%. Neither is better overall, so neither was kept.
