# est-2: a named place's visitors left out those who had just come

**Found by** the `partner` tester, a model.

**How it showed.** After a quiet quarter of an hour, three trains of 1,000 passed a station with 300 staff. "The last 20 minutes" read 1,301 (632 to 1,970).
A stadium that had been empty at the last five-minute mark had no estimate, "too few", beside a `min` of 4,945.

**Cause.** Arrivals after the last ladder were multiplied by the share of recent ones that were new. After a quiet spell that is noise divided by noise, and
the variance did not know. And three classes each had a rule of their own for null, none of which looked at `min`.

**Fix.** The recent share applies only to as many arrivals as it was measured on. Of the others, only as many can be returning as had left. The range holds all being new, and
all of those returning. A blank is a number from nobody to its threshold, and takes part in sums like any other. Only `Grounds.state` says null, and never for too few beside a `min` of k.

**Tests.** `PlaceVisitorsTest.trainsAfterTheLastLadderCountInFull`, `aCrowdInAPlaceThatWasEmptyIsNotTooFew` and `aCrowdThatComesAfterTheLastLadderMayBeOneThatLeft`.

**Options that lost.** Keeping the estimate within `min` and `max` mends nothing here: the wrong number was within them.

**Cost.** Closed estimates of places change. No `count`, `min` or `max` does.
