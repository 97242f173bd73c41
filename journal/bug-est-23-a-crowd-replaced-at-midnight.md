# est-23: a crowd that replaced another at midnight was taken for it

**Found by** the `t-clients` tester, a model.

**How it showed.** 400 people left a named place at midnight, UTC, as 400 others came. A window around that read 415 (375 to 454).

**Cause.** A day's `visits` start from those who are present in its first epoch, so they hide who came and left in that one. The estimate took it that nobody had, beyond any growth, and was sure of it.

**Fix.** Until the day's first ladder, the range holds everybody having been replaced. From then on the ladder shows those who left, and the departures that `visits` lacks are put at midnight.

**Test.** `PlaceVisitorsTest.aCrowdThatReplacesAnotherAtMidnightMayBeAllNew`.

**Option that lost.** Starting a day's `visits` from the epoch before would give the right value too. It changes what a stored number means, and mends nothing that is stored.

**Cost.** A window that holds midnight and ends before 00:05 has a range that is higher by all those present.
