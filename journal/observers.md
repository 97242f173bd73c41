# Observers for a cloak with noise

## The problem

[Version 1's observers](the-cloak.md) asked whether a weight was the one that the reports must give. Under [the holdback](holdback.md) it never
is, so they would have failed against any noise at all, and proved nothing. New ones were written from the manual, apart from the cloak and the
place counts. [docs/privacy.md](../docs/reference/privacy.md) has their figures.

## The design

An observer who knows the reports and the stored objects knows each pool's size, and so learns an interval of width k that holds its holdback. A claim
about one phone moves those intervals by one. The best test is the likelihood ratio.

| Option | Result |
|---|---|
| Model the noise and the cloak, and test on the model | This chose the holdback. It can't find a mistake in the shipped code, or anything that its author did not think of. |
| Treat rounding as more noise, and use a linear filter | Not built for cells. Most fine pools release nothing in most epochs, which is a bound and not a measurement. It is exact for a busy place's ladder, where it is used, with conjugate gradients. |
| **A Kalman filter over the 13 knots in use, which keeps the moments of each truncation** | It handles blanks, clipping and a phone that is only probably there. It is approximate, so false claims are scored too. |
| Run a cluster and read `dump` | Not built. The month-long trials alone are two million epochs. The study calls the same cloak, and decodes the same bytes. |

Three checks keep a weak observer from flattering the cloak. Its model of the pools must give every weight of a city's epoch when there is no holdback. It must
win with none, and mostly does with a tenth. And the variance of its log odds is its squared distance, which the proof bounds: on a tuning seed at 4 million phones it was
0.21, 0.32 and about 0.62 for the three stays, against 0.28, 0.43 and 0.68.

## What they found

**One stay was several visits.** The place counts' noise was sized for one entry and one exit, a squared distance of 0.52. But a rough phone that rested for 8 hours
within 55 m of an outline made 2.3 visits on average, and up to 6, from poor fixes, silence and switching off. That made it 0.92, and the observer was sure of 2.9% of
stays, against a target of 2%. Poor fixes no longer end a visit, and the deviations of `present` and `visits` went from 10 and 12 to 12 and 18. On fresh seeds it is 0.6 to 1.9%.

**Regions under k came from an unexpected side.** The fear was a carried train, which goes straight on while the real one stops, most of all in an outage. The three regions found
were one 100 m cell in three epochs, with 19 phones really in it. Its 73 to 91 still reports were nearly all from phones at rest just outside.

**Two old measures reward noise.** They ask whether weights moved the right way, and never held false alarms against the observer. Weights now move in every epoch, so a crossing
"shows" in 6.0% of cases where it showed in 1.2%. Each has gained a control, and 4.4 of those 6.0 points are luck.

## Wrong guesses

- **That pacing in and out had become certain.** It went from 44% to 100% when vehicles' entries stopped being rationed. The simulated pacer jumped 800 m at each step, and so
  was a vehicle. It now walks, and the vehicle has a row of its own.
- **That the driver needs a large holdback.** With a tenth, the driver's tile is named in 5 to 8% of epochs, where it was 77 to 90% with none. Stays and known drives set the size.

## Every figure

`./study privacy` gives these, where no other command is named. It was last run, whole, for release 0.6.0, as were `NotesStudy`, `PatchStudy` and `NetworkObserver`. Since the run before 0.5.0, the dozing phone has gone from 27% to 32%, and no other figure of that command has moved by a point.

The parts are `night`, `stays`, `habits`, `gates`, `drives` and `regions`. Each observer knows the algorithm and every other report, but not the secret. It reads blocks
that the proxies' own classes made from [rough phones](../docs/guides/simulator.md#rough-phones), decoded from their bytes. The seeds were not used for tuning.
*Sure* means at odds of 20 to 1, by the observer's likelihood ratio. Each cell below is no holdback → **the default**; the first figure shows that the observer works.
The study also prints a tenth of the holdback, and each row's number of trials.

### Stays and drives

| The observer is rightly sure of | Target | Halvern, 400,000 | 4 million | Port Ansel, 400,000 | 4 million |
|---|---|---|---|---|---|
| 5 minutes at an address | 2% | 97% → **0** | 100% → **0** | 100% → **0** | 100% → **0** |
| An hour | 2% | 100% → **0** | 100% → **0** | 100% → **0** | 100% → **0** |
| 8 hours | 2% | 100% → **0.2%** | 100% → **0** | 100% → **0.2%** | 100% → **0** |
| 5 minutes in three nested places, from cells and place counts | 2% | 100% → **0** | 100% → **0** | 100% → **0** | 100% → **0** |
| An hour | 2% | 100% → **under 0.1%** | 100% → **under 0.1%** | 100% → **under 0.1%** | 100% → **under 0.1%** |
| 8 hours | 2% | 100% → **0.5%** | 100% → **2.0%** | 100% → **0.9%** | 100% → **1.2%** |
| A known 30-minute drive at 17:00 | 15% | 99.8% → **0.5%** | 100% → **10%** | 99.8% → **0.8%** | 100% → **5.7%** |

- **A stay** is at a random resident's address, at night, among ten minutes of that tile's reports played in a loop. The observer knows the address, the times, and each epoch
  in which the phone was silent. Each figure is of 512 stays. It was wrongly sure of none of 1,536 false claims in any column.
- **The nested places** are never blank, and the visitor rests within 55 m of the innermost outline. The observer knows each of its reports. Cells and places have independent noise,
  so each of those 512 stays is paired with each of 128 trials of the places, which are 8 visitors under 16 secrets. So 2.0% can't be told from the target.
- **A drive** is one of 600 real ones, and the observer knows each report that it would make. It was wrongly sure of 1 of 1,200 false claims.

### Following the lone driver

Each night is 35 minutes from 03:00 in Halvern's northern outskirts (42 by 19 km). The observer weighs every tile in every epoch, and then finds the likeliest drive
along the roads, with hindsight. One who knows only the residents has less to go on.

| Epochs in which it names the driver's 1,600 m tile | Target | 400,000 phones, 12 nights | 4 million, 6 nights |
|---|---|---|---|
| Mean | 1% | 77% → **0.1%** | 90% → **0.1%** |
| Its best night | 5% | 93% → **1.0%** | 93% → **0.5%** |
| By luck, with the driver left out of the data | | **0.1%** | **0.1%** |

### Finding one person, and linking two reports

These are in Halvern at night. Version 1's figures, in brackets, are from observers that mostly knew less, on phones that never missed a report.

| Observer | It succeeds if | 400,000 | 4 million |
|---|---|---|---|
| Looks for one more phone, at another address in each epoch | it names the phone's 400 m region | 12% → **0.6%** (1.4%) | 16% → **0.6%** (4.8%) |
| The same | it names both ends of a move | 1.0% → **0** (0) | 2.9% → **0** (0) |
| Watches a known address on a cell's edge | it tells whether the phone was there in a 5-minute spell (a coin gets 50%) | 82% → **55%** (58%) | 96% → **57%** (67%) |
| The same | it is rightly sure of all 7 spells | 40% → **0** (1.8%) | 78% → **0** (2.8%) |
| The same address, epoch by epoch | a crossing of the edge shows on both sides | 0.8% → **1.1%** (0.04%) | 3.8% → **5.9%** (1.2%) |
| | *by luck: it shows as a crossing the other way* | 0.1% → 0.9% | 1.6% → 4.2% |
| Knows every other visit to nested places | it is sure of a 5-minute visitor | 100% → **0** (5.5%) | 100% → **0** (24%) |
| The same | it is sure that two visits were one phone's | 100% → **0** (0) | 100% → **0** (15%) |
| Watches a quiet place's `visits` leave blank, knowing no report | a new phone came in that epoch | 100% → **34%** | The same |
| | *by luck: one came into another place* | 29% → 30% | The same |
| Knows every other report, and sees it leave blank again that day, after a restart or a higher k | it is sure of a 5-minute visitor | 100% → **0** | The same |
| Compares two epochs across a failover that loses 1 phone in 128 | a lost phone's 100 m cell loses weight | 1.6% → **0.03%** (0.3%) | 9.4% → **6.5%** (3.9%) |
| | *by luck: with no phone lost* | 0.9% → 0.03% | 5.8% → 5.5% |

Crossings, and the failover at 4 million, score higher than in version 1. Those two measures ignore false alarms, and noise moves weights all the time. A crossing that shows
is only 1.4 times as likely to be real as the reverse one. The quiet places are 128 made-up ones under 16 secrets, so the city's size does not matter to them.

### What a place's notes add

Three of a place's [notes](../docs/reference/counts.md#what-is-stored) add a count to a number that is stored anyway. Fewer than k phones are stored there just as none are, even with no holdback. The other notes are blank under about 90 phones.
The notes of the edge count phones that move in a place's rim, which covers the minimum area. A phone that has stopped is in neither.
This observer keeps them all from being blank with phones of its own, and reads them beside the three counts of three nested places.
Each figure is of 64 trials, from `./study NotesStudy`.

| It is sure of | From the counts | With the notes |
|---|---|---|
| A stay of 5 minutes, an hour or 8 hours | 0 | 0 |
| That two visits were one phone's | 0 | 0 |
| Walking in and out 60 times in 8 hours | 31% | 42% |
| Driving in 24 times | 67% | 78% |
| 8 hours with 48 silences | 52% | 56% |

An earlier run had 34% and 39% in the last row. [A shorter wait for silent phones](bug-leak-31-repeated-visits-add-up.md#why-the-figure-rose) raised it, before release 0.5.0.

These places have no `min_stay`. At one that has, a phone that has yet to prove its stay after a fault is in `with_uncounted`, under as much noise as `present` has.

### What an incomplete epoch adds

This observer has phones of its own at a lonely address, and makes every epoch list that tile, its square and its district. In 200 trials each, from `./study PatchStudy 200`, it was sure of
no stay of 5 minutes, an hour or 8 hours from their counted phones. With a tenth of the holdback it was sure of 7 to 33%, against 13 to 37% from the cells.
It was run again for [the last sender's rule](last-sender.md), with the same figures. From their missing phones it was sure of none, and of 8 to 32% with a tenth. From cells and patches together, none, and 21 to 68%.
It has no observer for a tile's spread, or for the ground of a silent sender.

### Regions that really held fewer than k phones

A region's users are phones whose reports put them there. This holds each object of 20 epochs of a match day against where the phones really were, at five instants of its epoch.

| Objects with under k | Halvern, 400,000 | 4 million | Port Ansel, 400,000 | 4 million |
|---|---|---|---|---|
| With every feed up | 1.0% → **0** of 52,427 | 0.7% → **3** of 576,033 | 0.6% → **0** of 54,599 | 0.3% → **0** of 509,648 |
| In the 50 s after the feed of 9 phones in 10 goes out | 0.4% → **0** of 21,912 | 0.3% → **1** of 255,739 | 0.3% → **0** of 23,178 | 0.1% → **0** of 233,664 |

The target is none. The three are one 100 m cell with 19 phones in it, and over 50 more at rest so near its edge that GPS error put their reports inside.

### What is repeated

| The same observer is rightly sure of | Halvern, 400,000 | 4 million | Port Ansel, 400,000 | 4 million |
|---|---|---|---|---|
| Which of two known addresses a night was spent at | 0.7% | 1.9% | 1.0% | 2.1% |
| 8 hours in nested places, when the phone would otherwise be at a known home | 2.7% | 6.9% | 3.6% | 6.1% |
| Walking in and out of nested places 60 times in 8 hours, from place counts alone | 43% | 53% | 52% | 59% |
| Driving in 24 times | 58% | 59% | 70% | 70% |
| Staying there for 8 hours with 48 silences, each of which ends the stay | 32% | 33% | 37% | 38% |
| 8 hours at an address that it surrounds with 600 phones of its own | 0.8% | 0 | 0.4% | 0 |
| 8 hours at one address every day, after 7 days (64 trials) | 28% | 27% | | |
| After 30 days (32 trials) | 88% | 84% | | |

## The other tables of release 0.7.0

### Network events

An [old or coarse position](../docs/guides/network.md) is also in the counts of witnesses, and in sums that manifests state. This observer is given each region's numbers,
even those that storage lacks. It reads no named place, nor a square's sum of its thin tiles, and the other observers have not been run on such a feed.
The figures are from `./study NetworkObserver 400000 512`.

| It is rightly sure of | Knowing the phone's usual regions | Each of its events | Its keyed hash too |
|---|---|---|---|
| A 30-minute drive | 0 | 0 | 0.8% |
| A stay of 5 minutes, or an hour | 0 | 0 | 0 |
| 8 hours | 0 | 6.3% | 6.8% |
| A GPS phone's hour, for comparison | 0 | 0.4% | 0.4% |
| Its 8 hours | 0 | 6.4% | 6.4% |

A resting phone of either kind jumps between cells. The observers above do not know when. Jumps at known times add up, as comings and goings do.

### What is left

**What is repeated adds up.** The observer must know the pattern to test, and every other report for as long. It is then rightly sure this often:

| Claim | Rightly sure |
|---|---|
| Which of two known addresses a night was spent at | 0.7 to 2.1% |
| 8 hours in nested places, when the phone would otherwise be at a known home | 2.7 to 6.9% |
| Walking in and out of nested places 60 times in 8 hours, from place counts alone | 43 to 59% |
| Driving in 24 times | 58 to 70% |
| 8 hours at one address every day, after 7 days | 27 to 28% |
| The same after 30 days | 84 to 88% |

- **A phone that dozes** comes and goes in its named places. With 48 silences in 8 hours, the observer was sure of 32 to 38% of stays.
  Those last two and a half minutes each. [With five minutes](bug-leak-31-repeated-visits-add-up.md#one-stay-of-a-dozing-phone), it was 47%.
  It must know when the phone is silent, which the exact total tells it.
- **A place's [notes](../docs/reference/counts.md#what-is-stored) add to repeated visits.** In `./study NotesStudy`, they took the walker from 31% to 42%,
  the driver from 67% to 78%, and the dozing phone from 52% to 56%, in 64 trials each. They made the observer sure of no single stay.
- **The service area's total is exact.** Whoever knows how many others reported learns that a phone was on and heard, though not where.
  That includes a phone whose position was refused.
- **A position that was refused as `sparse` is [still used](../docs/reference/limits.md#privacy).** It joins a region if others come within the carry.
  It counts in named places and in `coverage`. Each of those numbers has its holdback and k.
- **The observer's own phones count towards k.** They can make a lonely address as visible as one in a city, but [the bound](../docs/reference/privacy.md#the-bound) still holds.
  With 600 of them, it was sure of up to 0.8% of 8-hour stays.
- **k counts reported positions.** [A few regions in a million](../docs/reference/limits.md#privacy) really hold under k phones.
- **Whoever has the secret** can take the holdback away from all that was stored under it. Only proxies have it.
- **A group can share a secret.** That a hundred people were at a clinic at night is published, unless you [exclude the ground](../docs/guides/exclusions.md#excluded-ground).

The figures are for simulated cities and these observers, so they are lower bounds on what can be learned. No observer used shedding, the timing of messages,
or the spread of a loss within a tile. None used the `complete` flag of a source with only a few phones, which shows whether it is sending.
