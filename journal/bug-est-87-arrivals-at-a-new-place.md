# est-87: a new place's first arrivals are taken for a seated crowd

**Found** by a new tester, which is a model, in [est-80's fix](bug-est-80-a-seated-crowd-arrived-again.md), once. An empty place was added with a `min_stay` of 20 minutes, and 1,500 came in its first ten.
They read 1,213 (1,099 to 1,624), where 0.7.0 gave 1,454. The range holds.

**Likely cause.** `ArrivalWindow.seated` takes off all visits until the place has settled, which is later than one `min_stay`.

**Open.** The fix stays, since the old bug doubled a count, outside its range. No other was tried, and no test shows it.
