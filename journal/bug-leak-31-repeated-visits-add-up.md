# leak-31: comings and goings at known times add up

Open.

**Found by** [the observers](observers.md#what-a-places-notes-add), who were sure of 39% of a dozing phone's stays and 77% of repeated drives.

**Cause.** A place's noise is sized for one entry and one exit. Most of it is slow, so each further step at a known time adds as much evidence as the first.

Noise in the service area's total would hide when a phone dozes. But these observers are handed those times, and a driver's are not read from the total at all. So it can't change their figures, and it was not built.

**Test.** `ObserversTest.repeatedVisitsAreProvedNoMoreOftenThanAKnownDrive` is expected to fail: the observer is sure in 12 trials of 16.

## Three attempts

Each was patched into the proxies' own classes. `PlaceObserver`, told of the change, made 128 trials of each claim. The errors are from `PlaceStudy 400000/1/1301`, as Halvern / Port Ansel.

| | Shipped | Movers' faster spectrum | Twice the holdback of `present` and `visits` | Vehicles and waking phones are rationed too |
|---|---|---|---|---|
| Sure of a walker's 60 visits | 34% | 88% | 5% | 13% |
| Of 24 drives | 48% | 94% | 9% | 16% |
| Of a dozing phone's stay | 30% | 72% | 1% | 16% |
| Median error, 150 to 499 at a landmark | 5.1 / 3.9% | | 9.7 / 7.2% | 5.2 / 5.3% |
| Its 95th percentile | 15 / 12% | | 100 / 100% | 16 / 19% |
| Median error, present in a street | 3.4 / 6.1% | | 6.1 / 8.3% | 5.2 / 14% |
| 95th percentile, a street's visitors | 10 / 22% | | 13 / 24% | 44 / 62% |

Faster noise was a wrong guess. A visit lasts minutes, so noise that is fresh in each epoch averages away within it.

Twice the holdback beats these observers. But a place then needs about 150 phones to show at all, where it needs 86 now, and the error of small crowds nearly doubles. Evidence falls with the square of the noise, so four times the visits should show as much again.
The ration leaves people who are there uncounted, and still misses the target of 15%. Neither is better overall, so neither was kept.

## Why the figure rose

The manual of 0.5.0 gave 39% for a dozing phone with the notes, and `NotesStudy` now gives 56%. Release 0.5.0 itself gives the same 36 of 64, so its manual was out of date.

The rise came with 833404fa, before that release. It cut the time for which a place keeps a silent phone from 120 s to 90 s. So each of the study's silences takes the phone out for a minute, and not half of one.
On the study's four dozing phones, the mean log odds are 1.75 before that commit and 2.36 with it. On 48 other phones the rise is smaller, from 26% to 29%.

## One stay of a dozing phone

[The review](review-of-limits-for-0.6.0.md) asked for each ration alone, and a holdback of 1.5. Each attempt was patched into the proxies' own classes.
`PlaceObserver` read the counts of 48 dozing phones and 16 drivers under four secrets (seed 1401). The errors are from `PlaceStudy 400000/1/1301`, as Halvern / Port Ansel.

| | Sure of a dozing stay | Of 24 drives | Median error, 150 to 499 at a landmark | What else it does |
|---|---|---|---|---|
| Shipped | 29% | 67% | 5.1 / 3.9% | |
| Waking phones are rationed | 13% | 67% | 5.1 / 3.9% | [est-19](bug-est-19-the-ration-drops-phones-that-doze.md) is back: `VisitsTest` loses the phone after six silences. |
| Vehicles are rationed | 29% | 13% | 5.2 / 5.0% | The 95th percentile of the error in a street's visitors goes from 10 / 22% to 44 / 62%. |
| 1.5 times the holdback of `present` and `visits` | 11% | 30% | 6.8 / 5.3% | A place needs 119 phones to show, and not 86. |
| Of `present` alone | 19% | 58% | 6.8 / 5.3% | The same |
| A place keeps a silent phone for 120 s again | 26% | 67% | Not run | With silences of five minutes it is 46%, against 47% as shipped. |
| Waking is never a visit | 15% | 67% | Not run | By reasoning, crowds that wake in turn are then in neither `visits` nor `spent`, so a window's `max` can be short. |

None comes near the 2% of a phone that stays awake. Two give wrong answers about people who are there, and one helps only one length of silence.
A larger holdback blanks small places for everyone, and adds a third to their error. None was kept. An operator who prefers that trade has `--holdback`.
