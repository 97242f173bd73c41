# est-15: an area's forecast `people` was seven times all the phones there are

**Found by** the second `partner` tester, a model, who asked 3e19f53 and the fix of [est-1](bug-est-1-forecast-ignores-an-arriving-crowd.md) about the same stored data. That fix, 614404f, caused it.

**How it showed.** 4,000 walked into a circle of 600 within four minutes, and stood. `people` for the next hour was 48,433 (21,264 to 79,416) for a true 4,600, in a city of 7,200.

**Cause.** The last five minutes' entries were multiplied up to the window's length, both ends of their range too. The rules that a forecast of those present has (a step is no trend,
a trend ends after 15 minutes, the total is a cap, the same as now is in the range) had not been given to those who come. A named place's arrivals had a test for steps, but no cap, and their range did not hold 0.

**Fix.** An area's entries are growth and turnover. Only turnover is carried on, as far as each third of the five minutes had its share in it (`Course.trend`): without that, 1,600 who had passed once were forecast as 19,581 in the next hour. Growth is taken from the forecast of those present, with its rules.
For areas and places alike, `Projection.coming` stops the value at the phones that are elsewhere, and `PeopleSum` makes the range hold nobody else coming.

**Tests.** `AreaEstimateTest.aCrowdThatHasWalkedInDoesNotComeAgainAndAgain`, `aCrowdThatHasPassedOnceIsNoStream` and `aSteadyStreamGoesOnWhileThereArePhonesAndMayStop`; `PlaceForecastAnswerTest.arrivalsMayStopAndEndWithThePhonesThereAre`. All failed before.

**What it costs.** The range of a busy area's future `people` now starts at about those present. Where phones keep coming from outside the service area, or come twice, the cap makes the value low; `high` is not capped.
It is low too for an area that only trains bring people to, since five minutes can't tell one train from one of many.

**What is left.** A crowd that has just stopped growing is still taken to grow ([est-11](bug-est-11-area-forecast-over-the-total.md)).
The range holds the truth. No study measures future `people`.
