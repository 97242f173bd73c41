# est-39: The example alert printed a lost minute as withheld

**Found by** the `clients` tester, a model. A town's feed was out for 130 s. `crowd_alert.py` printed a minute with 3,000 people and `coverage` 0 as "withheld, at most 74". Its verdict was right.

**Cause.** Only the verdict looked at `coverage`. The lines of the series took `max` for a bound on the people, though it bounds only those who were counted.

**Fix.** One function, `is_short`, decides for both. A short minute gives its estimate if it has one, and otherwise its `min` alone, and says that reports may have been lost.

**Test.** `PartnerIT.pythonTellsALostMinuteFromOneThatIsWithheld`. Its first case printed "withheld, at most 74" before the fix.

**Cost.** None.

The example now takes its states from [`/v1/watch`](batches-and-watches.md), and `WatchTest` tells `incomplete` from `withheld`.
