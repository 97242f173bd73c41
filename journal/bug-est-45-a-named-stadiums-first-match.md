# est-45: the forecast of a first match got worse at a named stadium

**Found by** the study of named places, run by a model after the two forecasters had become one.

**How it shows.** With no earlier day, as the simulated stadium fills and empties, the error is 0.35 / 0.44 of that of the same as now, 5 / 15 minutes ahead. Release 0.4.0 had 0.17 / 0.29, on other seeds.
The range is 90% / 142% wide, against 54% / 93%, and still holds 90 to 100% of the time. All four cohorts are worse.

Two more rows of the study of areas are weak on a first day. Around Halvern's filling stadium the range held 81% of 72 answers, and inside Port Ansel's 70% of 37, five minutes ahead.
On a real cluster, a heat map's cell at the gates read 481 for a true 51, inside a stadium that was forecast at 0. Its range held.

**Causes.** Every epoch's estimates were recorded once, and each miss was read. There were five causes, and `ForecastTest` or `LeavingCrowdTest` has a case for the first four.
Figures are 5 / 15 minutes ahead, at 400,000 phones, on seeds 1, 2 and 202. Each row is a draft that had all the changes, without and with that one.

| Cause | The rule now | Measure | Without | With |
|---|---|---|---|---|
| A fall was no trend until it filled most of five minutes. Three minutes after the whistle, 5,069 were forecast to stay. | The last minute's steady fall sets the pace, as far as it goes under all of the four minutes before. That leaves out a train's riders walking off. | The named stadium's error | 0.31 / 0.43 | 0.22 / 0.33 |
| Only three quarters of a fall was carried on, and vectors that showed nothing were to bring the rest. | It goes on in full at least. | The same | 0.29 / 0.33 | 0.22 / 0.33 |
| A trend is judged by four epochs. The cells' noise often made one third of it flat, and then it was taken for a step. | The range holds the trend that the last five minutes' jitter may hide. | The range holds, around the filling stadium | 96% / 93% | 98% / 97% |
| A steady rise counted as roughness too, so the range reached as far down. | A trend that is believed is left out of that. | The named stadium's interval score, as a share of its people | 105% / 169% | 86% / 143% |
| The range held a faster trend from the present value, though that may itself be low. | It starts from both ends of the present range. | The range holds, in the filling stadium drawn as an area | 78% / 98% | 93% / 97%, on two more seeds too |

A sixth showed on the way, and has a test: one more object of walkers beside a filling stadium passed for a crowd that was leaving, and cancelled the trend for five minutes. It now takes over 60.

All together, the named stadium went from 0.36 / 0.43 to 0.22 / 0.33, where 0.4.0 had 0.20 / 0.31. As it empties, the range held 73% five minutes ahead, and now 91%. The misses are in the first 40 s after the whistle, when nothing stored shows it.
The real series' first days keep their error of at most 1.00, and their ranges are 3 to 12% wider at 15 minutes.

**What failed.**

- Letting the value follow the trend that jitter may hide gained 0.02 around the stadium, but took Cologne's first day to 1.02.
- A range that also holds the last quarter of an hour's pace gained at most two points.
- Holding a trend twice as fast, not three times, would bring the named stadium's width near 0.4.0's (59% / 117% of the summed people, from 77% / 145%). But in the drawn stadium the range then held 70%, since the present estimate is a quarter low there. So the named stadium's range stays the wider.
- The study of areas gave the forecast only five of the last thirty epochs, so it never had the jitter that a gateway has. It now gives all.
