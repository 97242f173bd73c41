# est-3: a named place's forecast took any step for a trend

**Found by** the `partner` and `leads` testers, both models.

**How it showed.** The forecast was 18,008 after a train of 1,000, in a city of 1,300 phones; 0 during an outage and 35,951 after it; 34 for 3,000 a day after one; and
34,238 for 2,000 when a new place's `min_stay` had passed. Just after a gap, expected visitors were the holdback's noise times 90.

**Cause.** `PlaceForecast` carried the difference of two epochs a minute apart on for 15 minutes, whatever lay between them. It was given no coverage, and nothing capped it.

**Fix.**
- `Course.trend` believes a change only as far as each third of the time had its share in it. Areas use it too. Growth needs five minutes, and a fall that undoes a rise stops where that began.
- An earlier day has a say in the value only up to its first step.
- `SettledHistory` leaves out epochs with low coverage, and those within a `min_stay` of a break.
- Arrivals go on at the middle rate of three spells, as far as it stands clear of the noise.
- The value stops at the service area's total, which a gateway counts once an epoch (`PhoneTotals`).
- What is not believed widens the range: a step may be undone, and a train may come again.

**Tests.** All of `PlaceForecastAnswerTest`, whose city is so large that the cap hides nothing; `ForecastTest.aStepIsNoTrendAndMayBeUndone`.

**Attempts that failed.** A trend of at most 2.5 times the flattest third turned a step and a little noise into 600 more people; it now falls with the square of the unevenness.
Capping the range at the total was dropped: where the service area is little more than the venue, the crowd comes from outside, and the range would be surely wrong.

**Cost.** A forecast reads the last five minutes of an area, or an hour of a place, and needs every partition of the newest epoch, so it is null if any is out of reach. At a busy station the
value is now about as good as the same as now, where it was a tenth to a fifth better.
