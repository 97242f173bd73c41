# est-7: the 90% range missed far more often in many rows of the studies

**Fixed by [stating the edge](#stating-the-edge), up to a limit.** **Found by** the accuracy studies; it was a known issue.

**How it showed.** The range held the truth in 36% of answers about street places' visitors, 52% about visits to quiet areas, and 77% about 2 km squares. A quiet place beside a road read double, and was never in range.
A window's range lay above that of a window around it 14 times in 39,000; now it never does.

**Cause.** The errors were symmetric, and the same share for every place. In truth an area more often holds more than its estimate, movers hide in the idle drift, and a narrow place has more of itself near its outline.

**Fix.** Each side of a range has its own fit. A place's errors grow with its narrowness (`PlaceErrors`), and an area's with packed cells, idle drift and a short outline.
Stray fixes from a road add about the same number however many really come, so the quieter a place is, the further down its range reaches. That let a busy narrow place's range be half as wide.

The study of areas had a bug of its own. Its forecasts read the past from a snapshot's index, which tells no entries, so every outflow looked like the start of an exodus.
That made ranges wider than a gateway's, and a leaving crowd's look better held. It now reads storage's index (`StoredSpan`).

**Method.** Areas were fitted on seed 1 and measured on 101 and 102. The one later change, a shorter upward reach for short outlines, was made because of their widths and checked on seed 1.
Places were fitted on seeds 1, 2 and 101, and measured on 201 to 204. One change was undone after that run: a narrower forecast, which held less often.
The simulated epochs were cached between runs, and are from before version 3 of the grid, which changes only cells on the service area's edge. "Before" is commit 3e19f53.

**Result.** The aim was 85% in every row of 100 answers or more, with rows that already held at most a quarter wider. Areas meet it, and named places miss it.

| | Rows | Under 85% before | Under 85% | Held before | Of those, over a quarter wider |
|---|---|---|---|---|---|
| Areas | 49 | 11 | 0 | 38 | 0 |
| Named places | 47 | 17 | 4 | 30 | 11 |

**A second fit for places.** That fit rested on few places, and told the landmarks from the squares by a steep power of their breadth. So 300 m squares had the narrowest ranges, and missed.
The second used about 130 squares of 110 to 300 m, on seeds 201 to 203 at a million phones, with copies scaled to 400,000 and 4 million, and seed 201 at 4 million. About one square in ten has a road along its outline.
Each such error is now a `Road`, which explains less of a place's number the busier it is. A place's forecast also holds the last 15 minutes' steady change going on, which trains had hidden.

| Squares whose range held under 70%, at or scaled to 4 million | First fit | Second |
|---|---|---|
| Present | 7 of 31 | 1 of 35 |
| Visitors | 15 of 126 | 13 of 133 |
| Visitors with a `min_stay` | 24 of 90 | 7 of 96 |

It was then measured once, on seeds 301 to 304. All 47 rows of 100 answers or more hold 85%, one of them just. But the first fit held 46 of those rows too, and 17 are now over a quarter wider than with it.
Three of those are forecasts, mostly for [a crowd that may leave](bug-est-1-forecast-ignores-an-arriving-crowd.md). The last table has each row. On seed 201, Port Ansel's station went from 82% to 97%, and Halvern's streets from 70 to 78% to 78 to 81%.

**What is open.**
- The worst squares, such as those of seed 201. `PlaceErrorsTest.aSquareWithACrowdWalkingAlongItsEdgeMayMissAQuarterOfThosePresent` is expected to fail.
- The widths. Nothing that is stored tells those squares from a station of the same breadth, so holding one widens the other. Holding came first.
- A quiet place beside a road still reads up to double, though its range now allows for it. `VisitsTest.aCarOnTheRoadOutsideIsNoVisitor` is expected to fail.
- With noise in every number, an inner window's `value` can still be over an outer one's. Their ranges overlapped in all 83,934 pairs.

**Attempts that failed.**

| Attempt | Result |
|---|---|
| A vehicle enters only if it is 8 m inside, measured across its heading (in the study, on seeds 1 and 2) | A roadside square went from 36% high to 6%. But Halvern's street stop went from 10 and 12% low to 23 and 32%, and another square from 14 to 32%. One fix can't tell a road just outside from one just inside. |
| Fitting the earlier form again, with no term for quiet places | It held no more street rows, with ranges of 110 to 140% for narrow places |
| Telling a square with a road from a station by its turnover, its visits for each visitor, or how long its visitors stay | Squares that read a quarter low lay among the stations on each measure. Only how busy a place is helped. |
| A fit that holds 98% of the squares' answers | The landmarks' ranges of visitors were 54 to 69% wide, for errors of 3% |
| The first fit, on seed 1 alone | It missed three rows on seed 101, and four of seed 201's at 4 million: the same as now, at 59 to 83% |

**Tests.** `PlaceErrorsTest`, and `PlaceForecastTest.aRushHourUnderTheTrainsMayGoOnBuilding`. `TrialsTest.estimatesAreNearTheTruthAndMostRangesHoldIt` and `PlaceAnswersTest` hold small runs to 85%. Neither has the rows that fail, which only the studies show.

## Before and after the first fit

Widths are medians, as shares of the truth. Forecasts are 5 / 15 minutes ahead.

| City, phones | Row | Held before | After | Width before | After |
|---|---|---|---|---|---|
| Halvern, 400,000 | Present: all four widths | 90.6% | 94.5% | 17.9% | 20.0% |
| Halvern, 400,000 | Visits: all four widths | 80.2% | 92.3% | 50.2% | 66.1% |
| Halvern, 400,000 | Present: 500 m | 85.4% | 91.0% | 32.3% | 35.8% |
| Halvern, 400,000 | Present: 1000 m | 94.0% | 96.6% | 24.2% | 26.8% |
| Halvern, 400,000 | Visits: 1000 m | 88.8% | 92.0% | 68.0% | 73.8% |
| Halvern, 400,000 | Present: 2000 m | 89.1% | 93.6% | 12.6% | 14.2% |
| Halvern, 400,000 | Visits: 2000 m | 75.6% | 93.4% | 43.0% | 56.0% |
| Halvern, 400,000 | Present: 1000 m, 100 to 499 people | 90.4% | 94.3% | 47.8% | 52.8% |
| Halvern, 400,000 | Visits: 1000 m, 100 to 499 people | 52.0% | 88.5% | 62.6% | 122.1% |
| Port Ansel, 400,000 | Present: all four widths | 94.2% | 96.9% | 16.5% | 18.4% |
| Port Ansel, 400,000 | Visits: all four widths | 91.6% | 97.9% | 56.4% | 68.1% |
| Port Ansel, 400,000 | Present: 500 m | 91.5% | 94.5% | 30.1% | 33.3% |
| Port Ansel, 400,000 | Visits: 500 m | 85.6% | 89.0% | 118.8% | 146.4% |
| Port Ansel, 400,000 | Present: 1000 m | 93.8% | 96.7% | 19.5% | 21.7% |
| Port Ansel, 400,000 | Visits: 1000 m | 97.5% | 99.2% | 70.6% | 76.1% |
| Port Ansel, 400,000 | Present: 2000 m | 95.3% | 97.6% | 10.4% | 11.7% |
| Port Ansel, 400,000 | Visits: 2000 m | 88.8% | 99.0% | 44.4% | 50.6% |
| Port Ansel, 400,000 | Present: 1000 m, 100 to 499 people | 93.2% | 95.9% | 45.6% | 50.5% |
| Port Ansel, 400,000 | Visits: 1000 m, 100 to 499 people | 65.0% | 98.2% | 68.6% | 112.0% |
| Halvern, 4,000,000 | Present: all four widths | 81.6% | 89.6% | 13.2% | 15.4% |
| Halvern, 4,000,000 | Visits: all four widths | 86.7% | 89.0% | 70.6% | 72.4% |
| Halvern, 4,000,000 | Present: 250 m | 85.6% | 95.2% | 40.1% | 48.9% |
| Halvern, 4,000,000 | Visits: 250 m | 88.8% | 92.5% | 233.9% | 256.9% |
| Halvern, 4,000,000 | Present: 500 m | 81.6% | 87.6% | 22.5% | 25.7% |
| Halvern, 4,000,000 | Visits: 500 m | 76.1% | 87.5% | 116.0% | 142.9% |
| Halvern, 4,000,000 | Present: 1000 m | 84.7% | 91.2% | 11.8% | 13.6% |
| Halvern, 4,000,000 | Visits: 1000 m | 90.5% | 88.4% | 69.9% | 70.6% |
| Halvern, 4,000,000 | Present: 2000 m | 77.0% | 87.1% | 4.8% | 6.0% |
| Halvern, 4,000,000 | Visits: 2000 m | 89.9% | 89.2% | 44.9% | 42.2% |
| Port Ansel, 4,000,000 | Present: all four widths | 87.6% | 94.1% | 12.9% | 15.6% |
| Port Ansel, 4,000,000 | Visits: all four widths | 95.8% | 97.0% | 75.9% | 79.0% |
| Port Ansel, 4,000,000 | Present: 250 m | 85.3% | 93.2% | 36.5% | 44.7% |
| Port Ansel, 4,000,000 | Visits: 250 m | 93.3% | 94.6% | 232.1% | 248.8% |
| Port Ansel, 4,000,000 | Present: 500 m | 85.9% | 90.2% | 20.2% | 24.1% |
| Port Ansel, 4,000,000 | Visits: 500 m | 92.3% | 94.9% | 133.2% | 163.3% |
| Port Ansel, 4,000,000 | Present: 1000 m | 87.8% | 94.9% | 9.9% | 11.8% |
| Port Ansel, 4,000,000 | Visits: 1000 m | 98.5% | 98.5% | 71.0% | 72.1% |
| Port Ansel, 4,000,000 | Present: 2000 m | 90.2% | 97.3% | 4.5% | 5.6% |
| Port Ansel, 4,000,000 | Visits: 2000 m | 97.5% | 98.8% | 44.4% | 41.4% |
| Halvern, 400,000 | Forecast: around the stadium, filling | 97.2% / 95.8% | 95.1% / 89.5% | 44.7% / 84.7% | 40.3% / 70.4% |
| Halvern, 400,000 | Forecast: steady, 250 and 500 m | 99.3% / 99.3% | 99.5% / 98.8% | 36.6% / 38.1% | 39.7% / 40.7% |
| Halvern, 400,000 | Forecast: steady, 1 and 2 km | 95.6% / 95.8% | 96.8% / 96.0% | 20.1% / 21.9% | 21.5% / 22.8% |
| Port Ansel, 400,000 | Forecast: around the stadium, filling | 98.6% / 93.1% | 92.4% / 90.3% | 42.1% / 81.7% | 39.0% / 77.4% |
| Port Ansel, 400,000 | Forecast: steady, 250 and 500 m | 95.0% / 95.2% | 96.8% / 96.3% | 34.2% / 35.4% | 37.3% / 39.0% |
| Port Ansel, 400,000 | Forecast: steady, 1 and 2 km | 96.7% / 97.1% | 97.5% / 97.5% | 19.0% / 20.7% | 20.3% / 21.3% |
| Halvern, 4,000,000 | Forecast: steady, 250 and 500 m | 80.9% / 81.7% | 90.7% / 90.5% | 24.8% / 26.4% | 29.6% / 30.5% |
| Halvern, 4,000,000 | Forecast: steady, 1 and 2 km | 89.5% / 93.9% | 91.0% / 93.3% | 10.6% / 13.4% | 11.4% / 13.6% |
| Port Ansel, 4,000,000 | Forecast: steady, 250 and 500 m | 79.7% / 84.6% | 91.5% / 91.6% | 27.2% / 28.5% | 31.0% / 31.7% |
| Port Ansel, 4,000,000 | Forecast: steady, 1 and 2 km | 92.8% / 94.2% | 95.8% / 96.5% | 9.6% / 12.6% | 10.5% / 12.8% |
| Halvern, 400,000 | Place: Landmarks: present, 500+ | 99.1% | 99.6% | 7.4% | 6.0% |
| Halvern, 400,000 | Place: Landmarks: present, 150 to 499 | 84.7% | 89.1% | 20.6% | 23.3% |
| Halvern, 400,000 | Place: Landmarks: visitors, 500+ | 94.1% | 99.0% | 15.7% | 31.6% |
| Halvern, 400,000 | Place: Landmarks: stayers, 500+ | 96.5% | 99.3% | 4.7% | 11.1% |
| Halvern, 400,000 | Place: Landmarks: stayers, 150 to 499 | 89.9% | 95.9% | 35.1% | 37.3% |
| Halvern, 400,000 | Place: Streets: visitors, 500+ | 56.4% | 89.9% | 17.3% | 47.6% |
| Halvern, 400,000 | Place: Streets: stayers, 500+ | 32.2% | 99.6% | 17.3% | 73.6% |
| Halvern, 400,000 | Place: A quiet day: visitors, 400 to 1,200 | 21.5% | 91.7% | 26.4% | 65.2% |
| Halvern, 400,000 | Place: A quiet day: stayers, 400 to 1,200 | 47.2% | 85.4% | 16.3% | 50.6% |
| Port Ansel, 400,000 | Place: Landmarks: present, 500+ | 97.4% | 98.4% | 7.4% | 6.1% |
| Port Ansel, 400,000 | Place: Landmarks: present, 150 to 499 | 90.7% | 93.2% | 20.0% | 23.0% |
| Port Ansel, 400,000 | Place: Landmarks: visitors, 500+ | 97.3% | 99.4% | 15.8% | 31.9% |
| Port Ansel, 400,000 | Place: Landmarks: stayers, 500+ | 95.2% | 99.6% | 4.6% | 12.4% |
| Port Ansel, 400,000 | Place: Landmarks: stayers, 150 to 499 | 92.4% | 97.4% | 37.8% | 37.7% |
| Port Ansel, 400,000 | Place: Streets: present, 150+ | 71.4% | 99.0% | 22.1% | 48.1% |
| Port Ansel, 400,000 | Place: Streets: visitors, 500+ | 82.8% | 98.0% | 17.6% | 46.3% |
| Port Ansel, 400,000 | Place: Streets: stayers, 500+ | 78.9% | 96.4% | 12.1% | 76.1% |
| Port Ansel, 400,000 | Place: A quiet day: visitors, 400 to 1,200 | 67.0% | 100.0% | 19.9% | 103.6% |
| Port Ansel, 400,000 | Place: A quiet day: stayers, 400 to 1,200 | 62.3% | 94.0% | 12.8% | 86.7% |
| Halvern, 4,000,000 | Place: Landmarks: present, 500+ | 88.1% | 88.6% | 7.9% | 8.3% |
| Halvern, 4,000,000 | Place: Landmarks: present, 150 to 499 | 92.5% | 93.6% | 18.7% | 21.0% |
| Halvern, 4,000,000 | Place: Landmarks: visitors, 500+ | 79.7% | 91.2% | 14.3% | 24.9% |
| Halvern, 4,000,000 | Place: Landmarks: stayers, 500+ | 86.5% | 94.2% | 5.6% | 10.7% |
| Halvern, 4,000,000 | Place: Landmarks: stayers, 150 to 499 | 90.9% | 97.3% | 30.8% | 31.2% |
| Halvern, 4,000,000 | Place: Streets: present, 150+ | 41.8% | 77.6% | 15.1% | 38.3% |
| Halvern, 4,000,000 | Place: Streets: visitors, 500+ | 24.7% | 69.7% | 14.7% | 37.8% |
| Halvern, 4,000,000 | Place: Streets: stayers, 500+ | 29.8% | 72.6% | 7.6% | 24.9% |
| Port Ansel, 4,000,000 | Place: Landmarks: present, 500+ | 89.5% | 90.8% | 8.0% | 9.2% |
| Port Ansel, 4,000,000 | Place: Landmarks: present, 150 to 499 | 95.5% | 97.2% | 17.2% | 19.4% |
| Port Ansel, 4,000,000 | Place: Landmarks: visitors, 500+ | 91.8% | 98.3% | 15.3% | 27.4% |
| Port Ansel, 4,000,000 | Place: Landmarks: stayers, 500+ | 91.9% | 99.3% | 5.4% | 11.6% |
| Port Ansel, 4,000,000 | Place: Landmarks: stayers, 150 to 499 | 94.0% | 98.7% | 28.4% | 27.9% |
| Port Ansel, 4,000,000 | Place: Streets: present, 150+ | 76.3% | 97.1% | 13.0% | 37.4% |
| Port Ansel, 4,000,000 | Place: Streets: visitors, 500+ | 81.9% | 97.7% | 15.7% | 41.3% |
| Port Ansel, 4,000,000 | Place: Streets: stayers, 500+ | 63.4% | 94.2% | 6.8% | 24.2% |
| Halvern, 400,000 | Place forecast: The stadium, filling and emptying | 97% / 96% | 96% / 95% | 39.7% / 76.5% | 45.9% / 85.2% |
| Halvern, 400,000 | Place forecast: The main station | 98% / 96% | 99% / 97% | 27.0% / 37.1% | 29.0% / 38.6% |
| Halvern, 400,000 | Place forecast: Anywhere else | 97% / 88% | 97% / 88% | 7.1% / 17.8% | 9.3% / 18.8% |
| Port Ansel, 400,000 | Place forecast: The stadium, filling and emptying | 97% / 94% | 96% / 94% | 39.5% / 76.7% | 45.5% / 85.3% |
| Port Ansel, 400,000 | Place forecast: The main station | 98% / 94% | 99% / 94% | 28.0% / 39.2% | 30.4% / 40.7% |
| Port Ansel, 400,000 | Place forecast: Anywhere else | 97% / 88% | 97% / 88% | 7.1% / 17.8% | 9.3% / 18.8% |
| Halvern, 4,000,000 | Place forecast: The stadium, filling and emptying | 93% / 88% | 93% / 88% | 47.1% / 84.4% | 52.8% / 92.5% |
| Halvern, 4,000,000 | Place forecast: The main station | 99% / 96% | 99% / 94% | 13.1% / 21.5% | 16.1% / 23.2% |
| Halvern, 4,000,000 | Place forecast: Anywhere else | 86% / 92% | 98% / 97% | 22.9% / 32.4% | 47.3% / 53.2% |
| Port Ansel, 4,000,000 | Place forecast: The stadium, filling and emptying | 91% / 86% | 91% / 88% | 45.6% / 82.0% | 51.0% / 90.5% |
| Port Ansel, 4,000,000 | Place forecast: The main station | 94% / 88% | 94% / 82% | 19.6% / 27.9% | 24.4% / 30.4% |
| Port Ansel, 4,000,000 | Place forecast: Anywhere else | 90% / 97% | 99% / 98% | 17.2% / 26.1% | 45.4% / 50.4% |

## Before and after the second fit

Named places on seeds 301 to 304. "Before" is commit 7c27ba6e, asked about the same counts.

| City, phones | Row | Held before | After | Width before | After |
|---|---|---|---|---|---|
| Halvern, 400,000 | Landmarks: present, 500+ | 97.6% | 99.7% | 8.4% | 11.9% |
| Halvern, 400,000 | Landmarks: present, 150 to 499 | 93.0% | 95.4% | 19.8% | 22.2% |
| Halvern, 400,000 | Landmarks: visitors, 500+ | 98.8% | 99.1% | 30.4% | 45.1% |
| Halvern, 400,000 | Landmarks: stayers, 500+ | 98.9% | 99.5% | 11.1% | 22.1% |
| Halvern, 400,000 | Landmarks: stayers, 150 to 499 | 97.5% | 97.7% | 32.3% | 33.1% |
| Halvern, 400,000 | Streets: visitors, 500+ | 98.7% | 99.5% | 44.9% | 65.5% |
| Halvern, 400,000 | Streets: stayers, 500+ | 100.0% | 97.0% | 68.7% | 54.8% |
| Halvern, 400,000 | A quiet day: visitors, 400 to 1,200 | 100.0% | 100.0% | 53.0% | 80.8% |
| Halvern, 400,000 | A quiet day: stayers, 400 to 1,200 | 96.9% | 99.7% | 53.6% | 57.5% |
| Port Ansel, 400,000 | Landmarks: present, 500+ | 98.7% | 99.8% | 12.1% | 15.7% |
| Port Ansel, 400,000 | Landmarks: present, 150 to 499 | 96.2% | 98.3% | 16.9% | 20.0% |
| Port Ansel, 400,000 | Landmarks: visitors, 500+ | 99.1% | 99.5% | 30.8% | 41.3% |
| Port Ansel, 400,000 | Landmarks: stayers, 500+ | 99.4% | 99.7% | 12.5% | 21.1% |
| Port Ansel, 400,000 | Landmarks: stayers, 150 to 499 | 96.4% | 96.8% | 31.8% | 33.5% |
| Port Ansel, 400,000 | Streets: present, 150+ | 99.6% | 97.8% | 44.9% | 29.1% |
| Port Ansel, 400,000 | Streets: visitors, 500+ | 97.3% | 98.1% | 47.5% | 70.1% |
| Port Ansel, 400,000 | Streets: stayers, 500+ | 99.3% | 99.1% | 52.8% | 34.7% |
| Port Ansel, 400,000 | A quiet day: visitors, 400 to 1,200 | 84.8% | 85.0% | 83.8% | 121.9% |
| Port Ansel, 400,000 | A quiet day: stayers, 400 to 1,200 | 98.0% | 98.4% | 64.2% | 60.1% |
| Halvern, 4,000,000 | Landmarks: present, 500+ | 94.4% | 99.1% | 7.8% | 11.0% |
| Halvern, 4,000,000 | Landmarks: present, 150 to 499 | 94.1% | 97.6% | 19.9% | 21.6% |
| Halvern, 4,000,000 | Landmarks: visitors, 500+ | 96.7% | 98.6% | 22.2% | 24.2% |
| Halvern, 4,000,000 | Landmarks: stayers, 500+ | 98.8% | 99.8% | 10.1% | 12.6% |
| Halvern, 4,000,000 | Landmarks: stayers, 150 to 499 | 98.0% | 98.2% | 31.1% | 31.8% |
| Halvern, 4,000,000 | Streets: present, 150+ | 92.8% | 90.5% | 25.3% | 25.1% |
| Halvern, 4,000,000 | Streets: visitors, 500+ | 90.4% | 90.7% | 43.6% | 60.4% |
| Halvern, 4,000,000 | Streets: stayers, 500+ | 98.3% | 93.5% | 52.1% | 43.1% |
| Port Ansel, 4,000,000 | Landmarks: present, 500+ | 96.6% | 99.9% | 8.6% | 11.6% |
| Port Ansel, 4,000,000 | Landmarks: present, 150 to 499 | 91.1% | 96.4% | 21.1% | 22.7% |
| Port Ansel, 4,000,000 | Landmarks: visitors, 500+ | 97.5% | 98.6% | 26.9% | 27.6% |
| Port Ansel, 4,000,000 | Landmarks: stayers, 500+ | 99.5% | 100.0% | 11.5% | 13.9% |
| Port Ansel, 4,000,000 | Landmarks: stayers, 150 to 499 | 98.7% | 98.8% | 31.4% | 32.1% |
| Port Ansel, 4,000,000 | Streets: present, 150+ | 97.6% | 95.3% | 28.7% | 24.9% |
| Port Ansel, 4,000,000 | Streets: visitors, 500+ | 89.3% | 89.8% | 45.0% | 56.5% |
| Port Ansel, 4,000,000 | Streets: stayers, 500+ | 99.6% | 99.8% | 22.8% | 33.5% |
| Halvern, 400,000 | Forecast: The stadium, filling and emptying | 96% / 95% | 98% / 98% | 45.7% / 85.5% | 47.2% / 87.3% |
| Halvern, 400,000 | Forecast: The main station | 100% / 97% | 100% / 98% | 28.4% / 37.7% | 30.1% / 40.1% |
| Halvern, 400,000 | Forecast: Anywhere else | 97% / 88% | 98% / 100% | 9.3% / 18.8% | 16.5% / 109.0% |
| Port Ansel, 400,000 | Forecast: The stadium, filling and emptying | 96% / 94% | 98% / 98% | 45.7% / 85.3% | 47.0% / 87.1% |
| Port Ansel, 400,000 | Forecast: The main station | 100% / 99% | 100% / 100% | 25.1% / 33.1% | 27.3% / 34.9% |
| Port Ansel, 400,000 | Forecast: Anywhere else | 97% / 90% | 98% / 100% | 9.4% / 18.9% | 16.6% / 109.0% |
| Halvern, 4,000,000 | Forecast: The stadium, filling and emptying | 92% / 90% | 92% / 92% | 53.3% / 91.7% | 54.1% / 92.7% |
| Halvern, 4,000,000 | Forecast: The main station | 100% / 98% | 100% / 100% | 12.6% / 20.8% | 15.0% / 22.7% |
| Halvern, 4,000,000 | Forecast: Anywhere else | 98% / 97% | 98% / 99% | 53.7% / 62.5% | 41.6% / 69.6% |
| Port Ansel, 4,000,000 | Forecast: The stadium, filling and emptying | 93% / 90% | 93% / 91% | 53.5% / 91.7% | 54.3% / 92.5% |
| Port Ansel, 4,000,000 | Forecast: The main station | 98% / 88% | 100% / 98% | 16.5% / 23.9% | 19.0% / 26.9% |
| Port Ansel, 4,000,000 | Forecast: Anywhere else | 98% / 89% | 99% / 96% | 41.6% / 46.3% | 21.9% / 89.7% |

## A table of measured errors

[A generated table](stated-facts.md#a-table-of-measured-errors-lost) was tried in place of the fit, on 114 squares, and lost. At equal width it missed at about twice as many squares.
That study also gives the size of what is open: the fit's range of visitors holds under 70% of the time at 6 of the 114, and the worst read five times too high.

This is no limit. One fix can't tell a road outside from one inside, but a day of fixes could. The proxies could state, held back, how many visits were one fix of a moving phone within 10 m of the outline.
A range could then be wide just where that number is large. That was not tried.

## Stating the edge

The proxies now state the visits whose phone never stopped and was never over 12 m inside. Four definitions were counted on the same 113 places (seeds 1 and 2, about 400,000 phones).
Each got its own best fit. The score is the quantile loss of both ends at 3%, so lower is better.

| A visit is at the edge until | Score, visitors | Width | Score, present |
|---|---|---|---|
| It is 12 m inside | 0.53 | 26% | 0.15 |
| **That, or it stops** | 0.49 | 26% | 0.16 |
| The same, but never in its first epoch | 0.68 | 39% | 0.16 |
| It is 6 m inside, or stops | 0.46 | 22% | 0.16 |

Leaving out phones at rest costs nothing, and keeps a room in a place's rim from showing. 6 m scores a little better, but its counts are half as large, so I expected the holdback to drown them. That was not measured.

On seed 601, which no tuning used (`./study PlaceErrorStudy 400000/1`):

| | Places that hold under 70%: before | Now | Width before | Now |
|---|---|---|---|---|
| Present, 61 | 1 | 1 | 18% | 19% |
| Visitors, 114 | 7 | 1 | 48% | 31% |
| Stayers, 108 | 8 | 1 | 24% | 22% |

The places that still miss were not looked into. Every row of `PlaceStudy` holds 96% or more, which is wider than the 90% that is promised.
Ten fits became eight constants. The old fits stay, frozen, for epochs with no notes (`UnstatedEdges`).

| Term taken out, on the tuning seeds | Places that then hold under 80% |
|---|---|
| None | 0 of 149 |
| Poor fixes from a road further off | 7 |
| Those whose fixes fell outside | 8 |
| The bias of passers-by | 2 |
| The edge, for those present | 1 of 72, from 0 |

**What failed.**
- With 1.5 missed stays for each proved at the edge, seed 501 had a square that read 149 for 448. It is now 4, and the final figures moved on to seed 601.
- A plain count of the edge's visits is blank under 119, and allowing for that put 240 on the `high` of a seated 500. So it is added to the stored `visits`, like [the refused](bug-est-19-the-ration-drops-phones-that-doze.md#a-few-that-are-never-blank).
- Capping the edge's share by that of the passers-by narrowed one row by under a point, and was taken out.

**Cost.** An observer with every note is sure of 49 of 64 taxis, where it was of 47, and still of no single stay. A moving phone at an edge takes a second look-up; its CPU and the notes' bytes were not measured.

**The limit.** Cars 6 m outside whose fixes lean 8 m inwards send the same reports as cars 2 m inside. So `value` can't be right for both, and the range holds both.
Where fixes don't lean, a count of those just outside might correct the value. That was not tried.
