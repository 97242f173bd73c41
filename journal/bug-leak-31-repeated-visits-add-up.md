# leak-31: comings and goings at known times add up

Open.

**Found by** [the observers](observers.md#what-a-places-notes-add), who were sure of 39% of a dozing phone's stays and 77% of repeated drives.

**Cause.** A place's noise is sized for one entry and one exit. Most of it is slow, so each further step at a known time adds as much evidence as the first.

Noise in the service area's total would hide when a phone dozes. But these observers are handed those times, and a driver's are not read from the total at all. So it can't change their figures, and it was not built.
A tighter ration of entries, or more fast noise, would. Each costs every place's accuracy, and neither has been measured.

**Test.** `ObserversTest.repeatedVisitsAreProvedNoMoreOftenThanAKnownDrive` is expected to fail: the observer is sure in 12 trials of 16.
