# Facts that the proxies state, in place of the gateways' guesses

## The problem

Release 0.4.0 had eight open bugs in estimates of the past, and two more were then found on real clusters:

- After a restart of all proxies, 5,950 people who never moved counted as 10,160 visitors.
- A place's different visitors fell from 4,929 to 4,737 at a 5-minute mark, as its window grew.

Nearly all had one cause. A gateway worked out, from noisy counts and coverage, something that the proxies knew exactly: who had yet to prove a stay, who had come back after an overload, who had no position.
Each guess had a case that stored the same numbers as its opposite. `ProvedStays`, `Losses` and `Shedding` were 318 lines of such guesses, and made an answer expire with the hour before its window.

## What is stated now

| Fact | Where | It replaces | Bugs |
|---|---|---|---|
| Whether a place has settled, and the phones inside that have yet to prove their stay | Place block, version 2 | `ProvedStays`, `Losses` | [est-35](bug-est-35-unproved-stays-read-as-too-few.md) |
| The visits that are returns, in four bands of age | The same | `Shedding`, and the share of returns that was read from two ladders | [est-25](bug-est-25-shed-phones-came-back-as-new-visitors.md), the fall |
| The phones that the ration leaves out | The same | Nothing | [est-19](bug-est-19-the-ration-drops-phones-that-doze.md) |
| The phones with no position, and with no velocity | Manifest | Three allowances in `AreaEstimator`, now only for old epochs | [est-21](bug-est-21-phones-with-no-position-fill-empty-land.md), [est-6](bug-est-6-narrow-ranges-for-what-was-not-seen.md) |

One thing can't be stated, since no phone is kept on disk: [who was there before a restart](bug-est-4-restart-move-and-silence-at-a-place.md).

| Option that lost | Why |
|---|---|
| A `settled` bit alone | It bounds nothing, so an unsettled place has no estimate. A fault anywhere unsettles every place, and one dead feed would take their estimates away for good. |
| The waiting phones, always | A station's passers-by would widen its range all day. |
| Only the phones whose arrival was not seen, with no bit | It needs no word of a fault, but a blank would hide 90 of them. |
| Places' facts in the manifest | Every area's question reads the manifests, and would pay for 10,000 places. |
| A ladder in every epoch | It is exact, but 30 times the ladders' bytes, and 30 times the readings of each visit. |
| The different phones since midnight, in place of returns | They miss every commuter's evening. |

Those were weighed on paper. The rest of this entry was measured with `./study PlaceStudy 400000/1`, on seed 301 in both cities.

## Visitors that never fall

After a window's last ladder, every visit was taken for a new visitor, and the next ladder took the returns out again. That ladder also has 44 more held back than `present` has. Stating the returns removes most of the fall.
Noise makes the rest, so a window is now raised to every shorter one with the same start.

A running maximum keeps the highest of its noise. So some of the arrivals are left out, in deviations of their holdback. These are the estimate's errors, median / 95th percentile, for Halvern and then Port Ansel.

| | Landmarks' visitors, 500+ | Stayers, 150 to 499 |
|---|---|---|
| Release 0.4.0 | 4.2 / 10.1%; 1.9 / 8.2% | 4.8 / 16.9%; 6.0 / 22.1% |
| Stated returns, and no running maximum | 4.9 / 12.1%; 2.5 / 12.7% | 5.1 / 17.2%; 6.1 / 22.5% |
| With it | 6.1 / 16.2%; 3.2 / 16.4% | 14.6 / 33.2%; 10.8 / 37.9% |
| Less one deviation | 5.4 / 13.6%; 2.9 / 15.0% | 7.7 / 24.5%; 7.5 / 29.9% |
| **Less two** | **4.7 / 11.5%; 2.7 / 13.9%** | **5.4 / 17.6%; 6.0 / 22.1%** |

With two deviations, never falling costs next to nothing. **But stating the returns made everyday visitors less sharp**, which I had not expected. The likely cause is that under 90 returns in a band and slot are blank, and the old guess from two ladders caught those.
That was not confirmed. Using that guess where a band is blank is the next thing to try. The change stays, since the old rule was wrong by a whole crowd at half-time or after an outage.

## Whom the ration leaves out

The first try stated every phone with no visit left, and added them to every `high`. The second stated those that had been refused. Both were true bounds, and useless. These are the ranges' widths for those present, in Port Ansel.

| Added to `high` | Landmarks, 150 to 499 | Streets, 150+ |
|---|---|---|
| Nobody, as in 0.4.0 | 21% | 28% |
| All with no visit left | 86% | 229% |
| Those that were refused | 60% | 151% |

Many phones pass a place again and again, and few of them are inside at once. So only those that come to rest inside are stated now. With that, the two widths are 23% and 31%, on other seeds.

## The study of places on new seeds

`./study PlaceStudy` ran once, at commit a515d520, on seeds from 401. Release 0.4.0's figures are of seeds from 301, and a seed moves the buildings. So only a change that shows in every cohort is likely to be the code's.
These are at 4 million phones, for Halvern and Port Ansel. [A later run](named-places.md#the-full-tables-of-release-050) has every row.

| | 0.4.0 | Now |
|---|---|---|
| Landmarks' visitors, 95th percentile of the error | 8.3%; 8.0% | 15.5%; 18.0% |
| Their range's width | 25%; 28% | 31%; 33% |
| Width for 500+ present at the landmarks | 11%; 12% | 13%; 12% |
| Rows of the past whose range holds under 85%, of 19 | 1 | 3 |
| Forecast at the stadium, 5 / 15 minutes, against "the same as now" | 0.17 / 0.29 in both | 0.35 / 0.44 in both |
| Its range's width | 54% / 93%; 54% / 92% | 91% / 142%; 88% / 142% |
| The same after a like day: error | 0.02 / 0.01 in both | 0.07 / 0.03; 0.08 / 0.03 |
| The same after a like day: width | 67% / 124%; 66% / 124% | 38% / 69%; 37% / 66% |

**The forecast at a named stadium is worse in all four cohorts,** and now misses its target at 15 minutes. One forecaster has replaced the places' own, but the cause was not looked for.
The study has no vectors, then or now, so a gateway may do better. The worse tail of the visitors also shows in all four, and fits the cost of stating the returns, above.

## What it shows of one phone

`./study NotesStudy` gives the observer of nested places every note, and keeps them all from being blank. It is still sure of no single stay in 192 trials.
Of 64 trials, it is sure of 28 walkers who come and go where it was sure of 20, of 47 taxis for 43, and of 26 dozing phones for 22. That is the price. Counting the refused phones that are inside *now* would be tighter, but is just what the ration hides.

The two counts in the manifest have twice a still pool's deviation. By [the bound](../docs/reference/privacy.md#the-bound), the one for positions adds about a twentieth to a stay's μ². No observer was run for them, or for the waiting phones.

## A table of measured errors lost

The plan was to replace `PlaceErrors`, ten fits with about 35 constants, by one generated table of error quantiles. `./study PlaceErrorStudy` builds it (`QuantileTable`), by kind, turnover, breadth and size.
It uses 114 places at a million phones, most of them squares placed with no regard to roads. Each half of the places is judged by the other half's table.

| Range | Present: holds, width | Visitors | Stayers | Places where those hold under 70% |
|---|---|---|---|---|
| **The fit** | 97%, 18% | 95%, 40% | 95%, 22% | 2, 6, 5 |
| Table, tails of 5% | 89%, 13% | 89%, 41% | 87%, 8% | 9, 13, 14 |
| Table, tails of 1% | 95%, 25% | 93%, 74% | 92%, 13% | 3, 10, 10 |

An error belongs to a place, not to an answer, so a cell's tail rests on one or two places however many answers it has. The table is narrower for stayers, but misses at twice as many places, and loses outright for visitors. So the fit stays.
A table from some thousands of places might win. The fit's first version was tuned on the same seed, though on other squares. No table was tried for areas.

## Old epochs

Blocks with no notes go by what their own hour shows, in a few lines of `PlaceHour`. They lose something: a fault that ended just before the hour no longer widens a place with a `min_stay`, and a window with an unsettled epoch has no estimate.
Keeping `ProvedStays` for them would have kept 235 lines, and the early expiry, for data that ages out.

## Why the visitors got worse

The guess above, that blank bands were to blame, was wrong. At 4 million phones the worst answers were windows under ten minutes, up to 49% *low*.
The first band reached back three slots, and all of it was taken for phones that the window already had. So a car that came back after ten minutes was left out of a window of three.

That band is now three: this slot, the last, and the two before. Only this slot's returns are all taken for the window's. The landmarks' 95th percentile, for Halvern and Port Ansel:

| Bands | Seed | Error | Of the proxies' exact ladders |
|---|---|---|---|
| Four | 401 | 15.5%; 18.0% | 8.2%; 4.9% |
| Six | 501 | 13.5%; 7.9% | 9.5%; 4.9% |
| Six | 601 | 10.9%; 8.4% | Not worked out |

Halvern's worst are now long windows that read high, at a station with roads along it. It is still above release 0.4.0's 8.3%, which was of another seed; the two were not run on one.

## Special cases, back-tested

A window's visitors were held above the low end of its highest `present`. The highest of many noisy numbers leans high, so that made ranges miss: Halvern's small stayers held 81% with it and 94% without, on seed 401. It is deleted.

Without the ladder's two widenings, for a blank inner start and for a crowd that comes back, no row at 4 million phones held over 0.4 points less often. Both stay all the same. Without the first, an empty place had visitors (`PlaceVisitorsTest.aPlaceThatACrowdHasLeftHasTooFew`).
As for the second, the simulator has no half-time, and `PlaceVisitorsTest.thoseWhoCameBackMayAllBeOnOneSideOfTheStart` has two truths, 3,000 and 6,000, for one reading. The other widenings were not back-tested.
