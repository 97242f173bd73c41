# est-26: a place with a `min_stay` forecast nobody while 3,000 stood in it

**Found by** the `t-clients` tester, a model.

**How it showed.** 3,000 people walked into a place with a `min_stay` of five minutes, and stopped. A minute later its forecast was 43 (0 to 99), beside a `min` of 1,300. So it was after a restart, and in a new place.

**Cause.** The forecast started from the place's own count, which lacks them. From the cells it took only the change that vectors bring, which is none once they are inside.

**Fix.** At a place with a `min_stay`, the range also holds all whom the cells may have inside its outline: half as many again as their range or the place's own reaches, up to their `max`.
At first it did so only where the cells clearly had more than the place's own count. The `v-est` tester, a model, showed that this missed 300 who joined 1,000 (`soMayAFewWhoJoinACrowd`).

**Test.** `PlaceForecastAnswerTest.aCrowdThatHasYetToProveItsStayMayDoSo`.

**Option that lost.** Raising the value too would forecast a station's waiting passengers as staying, all day, as [est-16](bug-est-16-passers-by-forecast-as-present.md) did.

**Small crowds.** The cells hold back much of a small crowd, so four of eight new crowds of 150 or 300 still had a forecast of "too few". The range now also holds all who are in a region that meets the place, and one holdback, up to four holdbacks
in all. While there is such a region, the forecast is never "too few" (`soMayASmallCrowdInAnEmptyPlace`). In the tester's script all 20 crowds of 150 to 1,500 are now in range.

**Cost.** The forecast's `high` of every such place is higher, by up to what the cells leave open. An empty one in settled ground has a forecast such as 43 (0 to 300), where it had none.

**What that fix left.** A tester, a model, asked about empty places from five minutes ago to 15 ahead. One run gave 68 visitors (2 to 606), where there had been no estimate, and another 65 (0 to 560).
From reading, a forecast that may fill the place makes the whole window count as released, so the past's blank is stated too. The fix stays, since a missed crowd is worse. A test with a crowd beside an empty place did not show the miss, so it has none.

**Its cause and fix.** A forecast's range was to hold "the same as now", but held only the present value, 43 for a blank, less the present range. Once anything raised the value, the range left 0.
It now holds the present range itself, unless the area's own past says otherwise. `PlaceForecastAnswerTest.anEmptyPlaceMayHaveNoVisitorsThoughACrowdMayCome` gave 440 (3 to 1,027) without that, for a place with no `min_stay`.
The tester's own case was not seen again, before the fix or after it.
