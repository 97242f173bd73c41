# est-87: a new place's first arrivals are taken for a seated crowd

**Found** by a new tester, which is a model, in [est-80's fix](bug-est-80-a-seated-crowd-arrived-again.md), once. An empty place was added with a `min_stay` of 20 minutes, and 1,500 came in its first ten.
They read 1,213 (1,099 to 1,624), where 0.7.0 gave 1,454. **Fixed.**

**Cause.** `ArrivalWindow.seated` took off all visits until the place had settled, which is a report's interval later than one `min_stay`. Those who came in the first such interval were among them.

**Fix.** A seated crowd proves its stay at once, and arrivals go on. So the value keeps as many of those visits as begin in an equal time after the place has settled. The range is as it was.

| Other option | Why not |
|---|---|
| Take off only the phones that wait in the first epoch | A crowd that reports less often than the carry is not all there yet, and a step that is asked alone lacks that epoch. |

**Test.** `PlaceArrivalsTest.thoseWhoComeJustAfterTheStartAreNoSeatedCrowd`.

**Limit.** A window that ends as the place settles has no later visits to go by. Nor has a crowd that all came within that interval, which under a long carry is as long as the carry.
