# The forecast

## The problem

Release 0.4.0 had two forecasters, for areas and for named places, both fitted to our own simulator. On five real series the place's had 0.74 to 1.06 of the error of "the same as now", 15 minutes ahead.
A heat map used no past at all, so one cell read 634 (517 to 772) inside a stadium that was forecast at 132. [The first forecast](#the-first-forecast-up-to-release-040) is described at the end; its code is in that release.

Figures are errors as a share of that of the same as now, 15 / 60 minutes ahead on real series, and 5 / 15 in the simulator.

## The method of release 0.5.0

One forecaster serves named places, drawn areas and heat maps.
It starts from the newest estimate, and works in square roots of counts, where chance is about the same size for any crowd.

**Where earlier moments were like this one**, it learns from them. It takes each five minutes' first epoch.

1. *Analogues* are the 20 moments of the last 84 local days that are most like now, within an hour of this time of day. They are alike in level, in the last 15 and 60 minutes' change, and in weekday.
   Around a declared event they are the same moments of its last 20 earlier ones. The last three also show what happens between the five-minute marks, such as trains.
2. The change is a weighted sum of theirs, the last 5 and 15 minutes' own, and the mean days of the last week and of the last four such weekdays.
   The weights are fitted each hour, by forecasting 200 moments of the last 28 days, around this time, from the other days.
3. The range is the 5% and 95% points of the errors of those forecasts, scaled by how far the analogues disagree. With under three earlier days, it also holds the same as now, and a change that is two fifths larger in roots.

**Where none was**, as on a first day or at a first match, it goes by the last five minutes.

| | |
|---|---|
| The value | Carries a steady trend on for 15 minutes, if it stands clear of chance and of how rough the last two hours were. A step is no trend, nor is growth that has just stopped, or growth beside a crowd that is leaving. A fall counts after one minute, and also follows the vectors out. A small part of a leaving crowd falls with the whole: the named place around it, or its square of 400 m. |
| The range | Grows with the last two hours' changes. It holds the same as now, the trend going on faster, and a crowd that has gathered in the last five hours leaving. |

**In both cases** it adds what no past can know.

| Evidence | The value | The range also holds |
|---|---|---|
| Vectors bring well over half of those present | Rises by them, except at a place with a `min_stay`, which they may only pass | Twice as many coming, and staying |
| In a square of 400 m, over twice as many walk as five to ten minutes ago | | Up to ten times as many setting out from there. Those in the area may leave it, as may a few who stand beside them, and those within 1,260 m may all come. |
| A train, or another step in the last five minutes | | Its being undone, or coming again |
| The cells, at a place with a `min_stay` | | All who are inside now proving their stay |

The range is never narrower than that of the newest estimate, scaled down if the crowd shrinks. The value is never over the service area's total.

Where `complete` is `null`, and in the last five minutes, an epoch teaches only with a `coverage` of 0.875, shedding aside. Its loss is scaled away.
A heat map's cells that change most have the same forecast as a question about their square. The others read two epochs of each earlier day.
An area's earlier counts are a weighted sum of those tiles' regions, corrected by a line that is fitted to 24 of its full estimates. If the line misses them by more than chance, every epoch is estimated in full.

Future `people` are those present, and those who come. At a named place they come at the middle rate of the last three five-minute spells, and the range holds all three.
For an area, see [its windows](../docs/reference/estimates.md#windows). The range always holds nobody else coming.

### On real series

`./study SeriesStudy` asks every half hour. Cells are 15 / 60 minutes ahead. *Score* is the range's width plus 20 times its miss, over release 0.4.0's.
The first columns are after four weeks of history, or two in Hangzhou, and for places that are not blank. The series run straight between their rows.

| Series | Forecasts | Error | 0.4.0's | The range holds | Score | Error on day 1 | On day 2 | If blank, and about to fill |
|---|---|---|---|---|---|---|---|---|
| Car parks at three German arenas | 7,219 | 0.65 / 0.51 | 0.91 / 0.82 | 96% / 91% | 0.43 / 0.43 | 0.97 / 0.99 | 0.85 / 0.76 | 0.74 / 0.64 |
| A ramp by Dodger Stadium | 5,349 | 0.80 / 0.62 | 1.06 / 0.92 | 89% / 90% | 0.64 / 0.59 | 1.00 / 1.00 | 0.99 / 0.93 | 0.67 / 0.45 |
| A campus gym | 2,660 | 0.81 / 0.69 | 1.04 / 0.92 | 92% / 86% | 0.72 / 0.71 | 1.00 / 1.00 | 1.07 / 1.01 | 0.54 / 0.39 |
| 16 metro stations in Hangzhou | 4,657 | 0.53 / 0.35 | 0.74 / 0.49 | 95% / 91% | 0.48 / 0.44 | 1.00 / 1.00 | 0.85 / 0.73 | 0.65 / 0.21 |
| Four car parks in Münster | 8,667 | 0.63 / 0.40 | 0.90 / 0.68 | 96% / 93% | 0.34 / 0.34 | 1.00 / 1.00 | 0.94 / 0.76 | 0.72 / 0.35 |
| Cologne stadium's car park, over 32 weeks | 3,106 | 0.91 / 0.76 | | 96% / 92% | | 1.00 / 1.00 | 1.04 / 0.97 | |
| Around its matches, told nothing | 171 | 0.93 / 0.77 | 0.96 / 0.99 | 88% / 71% | | | | |
| The same, with `events` | 171 | 0.49 / 0.28 | | 96% / 91% | | | | |

### On a simulated match day

`./study accuracy 400000/2` and `./study PlaceStudy 400000/4`, on seeds from 1101, which nothing was tuned on. Cells are 5 / 15 minutes ahead, in the worse of the two cities.

| | Error on a first day | Its range holds | Error after a like day |
|---|---|---|---|
| The named stadium, filling and emptying | 0.22 / 0.32 | 98% / 100% | 0.10 / 0.06 |
| The same, drawn as an area | 0.45 / 0.49 | 97% / 96% | 0.23 / 0.10 |
| Circles around it, filling | 0.45 / 0.61 | 99% / 97% | 0.19 / 0.11 |
| Emptying | 0.52 / 0.48 | 98% / 100% | 0.31 / 0.09 |
| With no match | 1.00 / 1.00 | 99% / 99% | 1.00 / 1.02 |
| The named main station | 1.00 / 1.00 | 99% / 96% | 1.00 / 0.85 |
| Steady squares of 250 and 500 m | 1.00 / 1.00 | 96% / 96% | 1.00 / 0.98 |
| Of 1 and 2 km | 1.00 / 1.00 | 94% / 96% | 1.00 / 0.90 |

## How the constants were chosen

The method and its first constants came from a study in Python, on all the series. So none is wholly unseen. Every later choice was made on the arenas, Dodgers, half of Hangzhou's stations, and the simulator's seeds 1 and 2.
The simulator's seed 201 was run once, and showed two faults in the rules for a leaving crowd; seed 202 was run after that. The gym, Münster, the other stations and Cologne were then run once, and met their targets. One change followed, after Cologne had joined the tuning set: the gate on a single day's change, below.

## What each part gains

The study measured the learned part's signals:

| | Arenas | Dodgers | Gym | Hangzhou | Münster |
|---|---|---|---|---|---|
| Release 0.4.0 | 0.91 / 0.82 | 1.06 / 0.92 | 1.04 / 0.92 | 0.74 / 0.49 | 0.90 / 0.68 |
| The four-week mean | 7.21 / 2.10 | 1.05 / 0.72 | 1.21 / 0.83 | 0.91 / 0.51 | 3.17 / 1.07 |
| That, scaled to now | 1.03 / 0.78 | 1.05 / 0.83 | 1.05 / 0.90 | 0.87 / 0.54 | 0.79 / 0.49 |
| Trends and mean days, regressed | 0.80 / 0.69 | 0.84 / 0.65 | 0.81 / 0.71 | 0.57 / 0.36 | 0.68 / 0.45 |
| Analogues alone | 0.63 / 0.51 | 0.81 / 0.63 | 0.85 / 0.73 | 0.58 / 0.38 | 0.62 / 0.41 |
| Both, fitted on whole days | 0.62 / 0.50 | 0.79 / 0.61 | 0.79 / 0.68 | 0.51 / 0.34 | 0.58 / 0.39 |
| Gradient boosting | 0.58 / 0.48 | 0.78 / 0.60 | 0.79 / 0.69 | 0.49 / 0.32 | 0.54 / 0.38 |
| **Both, fitted on five hours a day** (built) | 0.64 / 0.51 | 0.79 / 0.61 | 0.80 / 0.69 | 0.53 / 0.35 | 0.62 / 0.40 |

Boosting gains a few hundredths, and would need a model that is trained elsewhere. In the week after the clocks changed, days of 24 hours raised Münster's error from 0.61 / 0.43 to 0.82 / 0.65.

These were measured on the Java classes, each against the same code without it:

| Change | Without | With |
|---|---|---|
| Declared events, at Cologne | 0.95 / 0.78 | 0.42 / 0.27; 0.49 / 0.29 with the gate on a single day's change |
| The same, at Dodgers, where the game is a small part of the traffic | 0.86 / 0.65 | 0.86 / 0.66 |
| An event's every epoch (`Ripple`): the simulated station's peak on a second match day, for a true 2,167 | 1,552 | 2,149 |
| Falling back on the trend when no analogue is alike, against always trusting them: Cologne, days 3 to 7 | 1.16 / 1.11 | 0.98 / 0.93 |
| A trend must pass ten roughnesses, not three: Hangzhou's first day | 1.13 / 1.01 | 1.00 / 1.00 |
| A steady quarter of an hour may pass that test in its place: the stadium filling | 0.83 / 0.84 | 0.42 / 0.55 |
| The range holds twice a trend that is not yet believed: it holds, as the stadium fills | 86% / 86% | 90% / 88% |
| An analogue is within as many slots as there are days, not an hour: a day with no match after one with | 1.71 / 5.85 | 1.00 / 1.00 |
| A single day's change is believed only beyond 1.5 in roots: day 2 at Cologne, Dodgers and the arenas, 15 minutes | 1.14, 1.02, 0.80 | 1.04, 0.99, 0.85 |
| The present range is a floor, not added in squares: Hangzhou's range holds | 97% / 93% | 94% / 90% |
| With under three precedents, a change errs by a quarter of itself. A lone analogue disagrees with nothing, so a second match's station read 608 (0 to 699). Cologne, told of one earlier match: the range holds, and its score | 98% / 87%; 298 / 617 | 98% / 88%; 300 / 620 |
| Leaving out analogues four times as far as the nearest | No change on real series | Kept, for steep slopes with one earlier day |

The steady quarter of an hour, the narrower window and leaving out far analogues were tried in one run, and are told apart only by the scenes that they bear on. The rules for a step, for growth that has stopped, and for a gathered crowd were carried over with their tests; their entries are est-3, est-11 and est-1.

## Five hours a day

Whole days would be 2,016 segments for a new area. An hour's forecasts need only the five hours around it, so it reads 420, and 84 more in each later hour. The weights and the range are fitted on those hours too,
each day against all the others, earlier or later. That costs 0.01 to 0.04 against whole days. It costs more where events are rare and undeclared, perhaps because few of them fall in the band: around Cologne's matches the study had 0.75 / 0.58, against 0.95 / 0.78.
A window of half an hour cost up to 0.01.

| On one thread of a busy machine | CPU |
|---|---|
| A new area's first forecast, with gateway and storage in one simulated process, and 84 days of only the epochs that it samples | 90 to 130 ms; 290 for the gateway's very first |
| Of that, the fit, once an hour | 20 to 35 ms |
| A forecast from a cached fit, of 90 and of 360 epochs | 0.08 and 0.13 ms |

### On real servers

Four storage servers and a gateway shared three cores of a busy machine. Their files were written directly: every 10 s epoch of 84 days, with 300 places of made-up counts.
The five hours a day that were read repeat one hour of 400,000 phones, and the others one of 20,000. Files were in the page cache. Times are over HTTP, for the next 15 minutes.

| | Time | CPU of all servers, before and after the changes below |
|---|---|---|
| A new circle of 400 m, median of 20 | 182 ms | 1,618 and 672 ms, as a mean with the cold start |
| The first two of those, on a new gateway | 2,074 and 894 ms. The first had `earlier_days: null`, and kept its estimate. | |
| A new place, median of 20 | 136 ms; at most 209 | 749 and 203 ms |
| The city's heat map, first and later | 1.2 and 0.4 s | 2,173 and 970 ms |
| 300 places in one call, first and later | 17 s, and 190 to 220 ms | Not measured, and 450 to 540 ms |

The earlier run shared its cores with a replay, and the changes were not measured apart. Storage passed over each hour twelve times, once for each sampled epoch, and now does so once.
A gateway unpacked all 360 epochs of a place's hour to use twelve. A new gateway must still fetch 150,000 summaries, which all areas then share.
A board would have waited for all its places again at the top of each hour, so a subject that is asked about again has its next hour learned beforehand.

## A real cluster's replay

Phones followed four real series, in 60 s epochs. After eight days each place was asked every half hour, for four days. Release 0.4.0 is scored on the same moments.

| | Forecasts | Error | 0.4.0's | The range holds | Interval score, over 0.4.0's |
|---|---|---|---|---|---|
| A car park in Münster | 183 | 0.73 / 0.40 | 0.96 / 0.62 | 97% / 95% | 0.38 / 0.40 |
| The gym | 139 / 147 | 0.82 / 0.66 | 1.08 / 0.89 | 94% / 88% | 0.73 / 0.79 |
| Dodgers | 154 | 0.78 / 0.66 | 1.03 / 0.88 | 83% / 87% | 0.70 / 0.68 |
| A station in Hangzhou | 130 | 0.51 / 0.41 | 0.83 / 0.65 | 93% / 90% | 0.52 / 0.51 |

It was run again for this release, on the same days. Ranges are now wider, probably because the present estimate's range allows for old positions, and these phones report every four minutes. Two scores miss the target of 0.75.

| | Forecasts | Error | The range holds | Score | As a drawn area: error | Its range holds |
|---|---|---|---|---|---|---|
| Münster | 177 | 0.63 / 0.38 | 100% / 99% | 1.21 / 0.77 | 0.98 / 0.93 | 69% / 75% |
| The gym | 153 | 0.86 / 0.67 | 98% / 94% | 1.05 / 0.86 | 1.04 / 1.04 | 36% / 44% |
| Dodgers | 155 | 0.78 / 0.68 | 95% / 92% | 0.69 / 0.67 | 1.03 / 1.04 | 20% / 28% |
| Hangzhou | 130 | 0.54 / 0.44 | 98% / 92% | 0.61 / 0.55 | 0.77 / 0.73 | 88% / 92% |

The drawn areas' present estimates are often half of the truth, or less: [est-62](bug-est-62-a-small-crowd-on-empty-ground.md).

Another cluster took the end of three simulated matches, at 400,000 phones. With `events`, another seed and another time of day, the station's peak was forecast within 8% at four moments, such as 1,121 for 1,141.
Told nothing, a day later at the same local time, it read up to 41% low: earlier days give only their five-minute marks.

## A slow read

Every gateway must give the same bytes, and no question may lose its estimate. Both can't hold while storage is silent. The first forecast gave none then. This one at first went by what it had after two seconds. It now waits, and then refuses ([est-61](bug-est-61-quick-and-learned-forecasts-differ.md)).

What is learned is shared among keys. So a partner who guesses another's exact polygon could tell, by the time taken, that it was asked about in this hour. A cache for each key would read the same days again for each.

## A crowd that is leaving

Straight lines miss where a crowd goes, and a count misses that it has begun to. Walkers show both: a square of 400 m in which their number has more than doubled in five to ten minutes, by over 60.
The range holds ten times those, up to the square's people, leaving, or coming to any area within 1,260 m. The value does not move, since nothing says where they will go.

- At first the walkers who are held back were left out. The demo then saw about 220 walkers, and its `low` was 2,275 to 2,513 for a true 2,679: too close to rely on. With them it is 482 to 1,095.
- Vectors that empty an area count as a crowd on its way out. At a named place passers-by do that too, so there they count only if such squares hold a quarter of its people. The same test for drawn areas raised the error around the emptying stadium from 0.48 / 0.48 to 0.56 / 0.63, and was dropped.
- Cells at the stadium's gates grow as the crowd passes, and were forecast to go on: 501 (206 to 13,683) for a true 51. Vectors could not tell passing from gathering, since half the walkers keep none. The squares' totals can: before a match they gain people, and not just walkers. The line is a quarter of the new walkers; at a half, it took a filling stadium for an emptying one (0.47 / 0.63, against 0.36 / 0.53).
- One such cell still read 751 (541 to 15,628), on a real cluster. So an area beside a crowd three times its size may now empty with it. All 16 cells' ranges then held what an earlier run had counted, but one value was 481 for 51.

## Heat maps

One epoch of a city's map costs as much as a small area's twelve weeks. So a map reads ten more epochs, and gives them to the same classes: the trend, one of five hours ago, and two of each of three earlier days.
That agreed with questions only roughly. Giving every cell a question's 91 epochs of today and 5,040 of earlier days was not built: the fit alone would take minutes for 10,000 cells.
So the cells that differ most among those maps are read one by one, as questions are. Around the stadium on a real cluster, on three match days, 24 maps' cells then equalled the questions to within rounding.

Equal cells still disagreed with the place around them: one read 427 for a true 35, inside a stadium that was forecast at 0. A cell's own fall is within chance, though its square's is not.
So a part of a square that is losing a leaving crowd falls at least at the square's rate, and is believed as the square's fall would be. Circles of 200 m around the emptying stadium, 1,056 answers:

| | Error |
|---|---|
| Neither | 0.74 / 0.64 |
| The rate alone | 0.75 / 0.63 |
| The belief alone | 0.72 / 0.55 |
| **Both** | 0.74 / 0.52 |

## What is left

A cell lagged behind the stadium around it for the first minutes after a whistle: [est-52](bug-est-52-a-cell-in-an-emptying-stadium.md).
The studies were not run again at 4 million phones.

## The first forecast, up to release 0.4.0

Straight lines are the exact predictive count, but they are a poor guide. While the stadium filled, their error 15 minutes
ahead was 1.6 to 1.7 times that of "the same as now": fans who will stop in their seats are carried out of the far side, and
those who have yet to set out are not seen. The target was half.

### What was tried

All fitting was on seed 1, in both cities, with an epoch a minute and before the cloak had a margin. Figures are mean
absolute error as a ratio to "the same as now", 5 / 15 minutes ahead, for Halvern at 400,000 phones. The stadium areas are
circles of 500 m and 1 km radius; steady traffic is random areas of 500 or more people.

| Model | Filling | Emptying | Steady |
|---|---|---|---|
| Straight lines | 0.81 / 1.72 | 1.42 / 0.42 | 1.17 / 1.62 |
| Mean of the last 5 minutes | 1.42 / 1.17 | 1.36 / 1.07 | 1.02 / 1.02 |
| Trend of 2 minutes | 0.33 / 0.48 | 0.48 / 0.59 | 1.83 / 3.81 |
| Trend of 5 minutes | 0.25 / 0.45 | 0.40 / 0.65 | 1.19 / 1.75 |
| Trend of 10 minutes | 0.34 / 0.56 | 0.58 / 0.74 | 1.07 / 1.29 |
| Trend of 5 minutes, believed only when clear of chance | 0.19 / 0.42 | 0.41 / 0.72 | 0.99 / 1.00 |
| The same, plus the straight lines' change in 5 minutes | 0.18 / 0.37 | 0.28 / 0.50 | 0.99 / 1.03 |
| The same, plus an older trend and two shorter signals | 0.18 / 0.38 | 0.28 / 0.50 | 0.99 / 1.03 |
| Separate weights for growing and shrinking | 0.17 / 0.42 | 0.22 / 0.47 | 0.98 / 1.00 |
| **The same, also believed when straight lines empty the area** | 0.17 / 0.42 | 0.19 / 0.35 | 0.98 / 1.00 |
| Yesterday's change alone, with a match yesterday | 0.20 / 0.08 | 0.50 / 0.08 | 1.09 / 0.96 |
| Yesterday's change alone, with none | 1.00 / 1.00 | 0.99 / 0.98 | 1.10 / 1.02 |
| Separate weights, and **yesterday by its likeness**: a match | 0.24 / 0.14 | 0.21 / 0.05 | 0.97 / 0.86 |
| The same, with none | 0.16 / 0.42 | 0.22 / 0.50 | 0.94 / 0.90 |

The rows with yesterday use every fifth minute only.

- **Any plain trend loses in steady traffic**, because it multiplies noise. Chance moves a count of n by about √n, so the
  trend is believed by t⁴ / (t⁴ + (14 n)²). That one gate took 1.75 to 1.00 and cost the stadium little.
- **Growing and shrinking differ.** Those who are leaving are already in the data, with vectors, and those who stay put a
  floor under the count. Those who will arrive mostly are not in it yet. So the fit gave straight lines a weight of 0.75
  in a shrinking crowd 15 minutes out, and none in a growing one.
- **The trend is late for an exodus.** The demo showed it: five minutes after the whistle nobody has yet crossed a 500 m
  circle, so the trend is nil, and the forecast lost to straight lines. They now count as evidence when they take away more
  than a tenth of the crowd. With no such allowance steady traffic rose to 1.03. The unseen seeds had been run once before
  this change (emptying was 0.36 to 0.49 at 15 minutes); it was fitted on seed 1 alone.
- **More signals bought nothing**, so the model reads two stored epochs of today and moves the newest twice.
- **Yesterday is the best guide and the most dangerous.** The simulator plays a match every day, which flatters it. So the
  study also gives each forecast the wrong kind of yesterday, and a day counts only as far as its last five minutes
  resemble today's.

The constants were found by random search and rounded. Two were set by judgement, and are not in the table's last rows. The
fit would pull a count almost all the way to yesterday's level; the model goes half way, because the simulator's days are more
alike than real ones. And it allows a little chance in likeness, where the fit allowed none. The simulator has no weeks, so the study never exercises the
day a week ago; it has the same rule as yesterday.

### Where it ran

In the gateway, from counts that storage already answers, so storage learns no new call. The forecast is the same for any
window that holds a given epoch. Its reads are all or nothing and wait half a second at most. A forecast made from whichever
days happened to arrive would differ between gateways, and nobody could tell why.

### What was left

It can't foresee the final whistle without a like day, and it makes a main station worse, where trains fill and empty the
hall every five minutes.

## The method and its figures in release 0.7.0

### How it is made

A forecast starts from the newest estimate, and follows the most similar moments of the last 84 days, or of 20 earlier events.
With no such moment, as on a first day, it carries a clear trend on for 15 minutes. Its range also allows for crowds that are approaching or starting to leave.
Beyond 15 minutes, the range holds that a place which has begun to fill or empty goes on doing so. With four days of history, it also holds any crowd that followed two of the similar moments.
Every gateway of one release gives the same forecast.

Those moments lie five minutes apart. What happens between them, such as a train, is learned from the last three days with the same weekday, and from the latest other day.
The range holds a train that any of those had. On a first day, it holds one only for five minutes after the last.
A train that two days and half of all had may also be a minute early, five late, or cancelled. Once it is overdue, the range holds it until it has been, for up to half an hour.

An event comes on top of the daily pattern. Each earlier event has the usual crowd of its own weekday and time taken out, and today's put in. Both are learned from days with no declared event.

It learns nothing from gaps, incomplete epochs, [unproved stays](../docs/reference/estimates.md#phones-that-a-place-may-lack), or the time before a place was named or redrawn.
If the newest epoch's `coverage` is under 0.875, shedding aside, it uses no past at all.

An area that is *blank*, with too few phones to count, has a forecast only if it is expected to fill.

#### Heat maps and large areas

Some forecasts are rougher, because they use only 1, 7 and 14 days ago, and three earlier events. The first two kinds also miss daily trains. This applies to:

- An area whose outline is over 256 cells (25 km) long, or that spans over four partitions.
- CAMARA's density cells, which use no events.
- A heat map's cells, except those that change most and are at most 6.4 km wide. There are 64 such exceptions, falling to 8 as history grows.

Cells need not add up to the place that holds them. When a crowd leaves for the first time, a named place shows the fall minutes before its cells do.

#### Drawn areas

A gateway keeps each tile's earlier days, and all areas share them. So an area that was never asked about takes only milliseconds.
Its earlier counts are summed roughly, and corrected by a few full estimates.
A city of 4 million takes about 90 MB with two weeks of history. Whatever exceeds a third of the heap is read from storage again.

A forecast starts from the present estimate, so it reads low where that does. Its range reaches as high as that of a like moment on the latest days. Name the place instead.

### On real series

```sh
./study SeriesStudy gym.csv    # time,place,count; gym-events.csv holds place,start,end
```

The study treats real counts as a named place's, with a simulated holdback and four weeks of history (two in Hangzhou).
*Error* is the mean absolute error, divided by that of guessing "the same as now", so under 1 is better. Figures are for 15 / 60 minutes ahead.

| Series | Error | In range |
|---|---|---|
| Car parks at three German arenas | 0.65 / 0.51 | 96% / 92% |
| A ramp by Dodger Stadium | 0.80 / 0.62 | 89% / 91% |
| A campus gym | 0.81 / 0.69 | 93% / 90% |
| 16 metro stations in Hangzhou | 0.53 / 0.35 | 95% / 92% |
| Four car parks in Münster | 0.63 / 0.40 | 96% / 93% |
| Cologne stadium's car park | 0.91 / 0.76 | 97% / 93% |
| Cologne's matches, without `events` | 0.93 / 0.77 | 91% / 82% |
| Cologne's matches, with `events` | 0.48 / 0.28 | 96% / 94% |

- On the first day the error is 0.97 to 1.00, and the range holds 87 to 100% of the time. On the second the error is 0.73 to 1.07.
- Once a place has begun to fill on its first day, the range for an hour ahead holds 89 to 100% of the time.
- The table leaves out blank places. When one fills within the hour, its range holds only 74 to 93% of the time.
- Most series count cars or passages, with no trains or GPS error. The method was drafted on all of them. They are not shipped.

### On a simulated match day

These figures are from `./study accuracy 400000/1/2401` and `./study PlaceStudy 400000/4/2301`, whose seeds no tuning used. They are for 5 / 15 minutes ahead, in the worse of two cities.
[Accuracy](estimator-3.md#through-a-running-cluster) has more kinds of drawn area.

| Area | Error on a first day | In range | Error after a similar day |
|---|---|---|---|
| The named stadium | 0.22 / 0.32 | 98% / 100% | 0.10 / 0.05 |
| The stadium, drawn | 0.41 / 0.50 | 100% / 92% | 0.20 / 0.10 |
| Circles around it, with no match | 1.00 / 1.00 | 90% / 96% | 1.00 / 1.00 |
| The named main station | 1.00 / 1.00 | 98% / 96% | 0.98 / 0.79 |
| The main station, drawn | 1.00 / 1.00 | 100% / 100% | 1.02 / 0.93 |
| Steady squares of 1 and 2 km | 1.00 / 1.00 | 94% / 97% | 1.00 / 0.93 |

Most rows rest on a few areas. [The journal](#the-method-of-release-050) has more of the method.
