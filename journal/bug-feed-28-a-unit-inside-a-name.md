# feed-28: A unit inside a chosen column's name was ignored

**Found by** the `clients` tester, a model. `feed --column speed=speedkmh` read km/h as m/s, without a word. So did `SPEEDKPH` and `speed_kmh_avg`.

**Cause.** A unit was looked for only in a name's last words. Without `--column` such a name stops the feed as doubtful, but choosing the column settled its unit too.

**Fix.** A name that holds a unit other than the default anywhere else stops the feed, as one with an unknown unit does. `--speed-unit` settles a speed's.
Headings in radians and accuracies in feet or kilometres had the same hole. Reading the unit from there was rejected, since `speed_over_mph_limit` is no speed in mph.

The first fix also stopped at `drift` and `kursgrad`, which only end like units. Another tester, a model, found that. Those short units now count only alone, or after a word for their field.

**Test.** `ReportLayoutTest.aUnitThatIsNotKnownIsDoubtedEvenInAColumnThatIsChosen` failed for five new names before the fix.

**Cost.** Such a column needs `--speed-unit`, or a plainer name. A short unit after a word that says nothing of its field, as in `drift`, is not taken for one, and `triumph_speed` stops the feed.
