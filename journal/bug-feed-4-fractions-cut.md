# feed-4: A phone's older report beat its newer one

**Found by** the `feeds` and `record` testers, models. 1,000 phones reported from the west at .100 of a second and from the east at .900. By CSV, and by JSON with Unix times,
the older was `counted`. The library was right.

**Cause.** Times were cut to whole seconds, which was harmless while a phone's first row won. CSV and JSON each had their own reading of a time.

**Fix.** `ReportTimes` reads both, to the millisecond, which is what a row on the wire holds. A JSON number with a fraction is a double, and 1799169303.1 is
1799169303.0999999 there. It is rounded to the microsecond before it is cut.

**Tests.** `ReportCsvTest.keepsTheMillisecond`, `ReportValuesTest.jsonTakesUsualNamesUnitsAndUnixTimes`, `TimesTest`. The old tests had asserted the cut.

**Cost.** None. Of two reports in one millisecond, the first still wins.
