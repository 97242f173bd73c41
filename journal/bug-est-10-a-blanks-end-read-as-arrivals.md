# est-10: the end of a blank was read as arrivals

**Found by** the `clients` tester, a model, after a review had pointed at it.

**How it showed.** 60 regulars came six times each, and later 150 others. Those 150 seconds read 506 (438 to 573) different visitors.

**Cause.** A blank `visits` bounds the day's different phones, not their visits. `VisitFlow` took it for about 60 visits, so the first number shown added the whole day's.

**Fix.** Arrivals are differences of shown numbers alone. Over a blank they are those by whom the phones present grew, and the range holds as many more as the threshold has room for.
That also covers a number that comes and goes near its threshold.

**Test.** `PlaceVisitorsTest.theEndOfABlankIsNoArrival`.

**Cost.** Wider ranges at quiet places.
