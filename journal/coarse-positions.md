# Old and coarse positions

On a mobile network's events, 0.4.0 read 3% of the people. A trial outside the product showed that two rules mend that: an hour's carry, and spreading each coarse fix.
It did not measure k, and both rules put phones where they may not be. [The manual](../docs/guides/network.md) has the rules and today's figures.

Everything was tuned on Halvern with the plan `usual`. `sparse` was meant for checking, but its first run changed the ranges, so `middling` was added. One change came after that, which narrowed ranges; the manual's runs have new seeds.

## Rows and entries

A coarse fix gets no vector, so its accuracy takes the place of speed and heading. Rows, entries and the tally's keys kept their sizes.

- **Spreading is done when a phone is counted,** and the entry keeps the point. An exclusion that begins later then still finds it.
- **A renewal within 30 s sets one bit.** Giving the position a new time would let coarse fixes renew each other for ever, while the phone drives away.
- **A renewal by agreement takes the coarse fix's doubt.** Otherwise a fan with one GPS fix in a seat stays there, fresh and fine, all the way to the station.
- **Only an epoch's newest fine and newest coarse row matter,** so the order of rows does not.

## k

A model of the cloak ran on the real scan's tallies. The errors are the median and 90th percentile, for squares of 500 m to 4 km.

| Rule | Really under k: 500,000 phones | A province of 500 million | Error: 500,000 | 4 million |
|---|---|---|---|---|
| None, from 200 m up | 7 of 57,054 | 19 of 30,259 | 2.2% / 6.5% | 2.4% / 10% |
| Enter at a level by age and accuracy | 0 | 14 of 7,173 | 2.8% / 11% | 4.2% / 20% |
| And withhold what is too wide for a tile | 0 | 0, with 13% withheld | 2.9% / 12% | 4.5% / 22% |
| Witnesses, for regions of twice their accuracy | 0 | 0, with 4.4% withheld | 2.6% / 9.2% | 3.2% / 15% |
| Witnesses, for regions of their accuracy | 0 | 1 of 8,571 | 2.4% / 8.0% | 2.8% / 13% |
| **The same, but stricter over 800 m** | 0 | 0, with 4.3% withheld | 2.4% / 8.3% | 2.8% / 13% |

The guess was that the stadium would be the danger. It was the village: 1,800 people in one corner of a wide cell fill the empty tiles around them. Entering at a level does nothing for that,
and costs the most, since a third of a city's phones then count only by tile.

Three things were added by argument:

- A witness's own fix must be in the region. Otherwise a crowd's spread phones vouch for each other on the empty ground beside it. With that, one in four of the nearly good enough may vouch for a tile.
- Fresh, fine phones are no witnesses, so they are in no new count, and their bound is what it was. They vouch by releasing an object, which shows nothing more.
- The threshold was first 100 ± 30. The fault run found a region with under k witnesses. A floor at k would be hit in one draw of 250, and an exact threshold shows the phone that reaches it.
  k and a still holdback has the same mean, with its floor five deviations away.

No rule on stated age and accuracy can be certain: a cell's phones may all stand just outside the region that holds its point.

## Ranges

Sums by district were the plan. A district is 26 km wide, and its cells differ sixteenfold, so the sums are by square, and crowds are named by tile and by sixteenth.
A key had room for two marks. The blur is one of them, set by lot with a chance that gives the accuracy back.

| Step | The range held at the emptying stadium: its outline, 1 km, 2 km |
|---|---|
| Blur, age, and tiles with too few recent fixes | 53%, 47%, 93% |
| And crowded sixteenths, at 2.5 deviations in place of 3 | 93%, 100%, 100% |
| The same on `sparse` | 97 to 100%, 90 to 100%, 43 to 63% |
| And a crowd's cell is 1.5 times its typical blur, and it may change unseen by a fifth | 100%, 100%, 93% |

Fans who walk to the gates stay in their tile, so the tile's recent fixes said nothing. Recent fixes only widen the range: real crowds use their phones more than others do, so the value would be biased.
A crowd that changes over several tiles needed [more](bug-est-60-a-crowd-that-changes-over-wide-cells.md).

Sharing a square's withheld phones by an area's blank tiles, in place of its ground, gained nothing: 3.5% / 14.2% against 3.4% / 13.9%. It was taken out.
The plain `count` first shared withheld phones among the releasing tiles, so a town of 4,000 read 8,000 while another was withheld. It now leaves them out.
`blur` first took in the crowds at an area's outline. Some of those are named by chance, and a city's heat map read 222 m in one epoch and 823 m in the next.

On a real cluster with 500,000 phones on `middling`, 168 circles were asked about ten minutes after the whistle. Their median error was 3.0% then, 3.7% five minutes ahead, and 5.4% at fifteen; the ranges held 98% or more.
A cluster on `sparse` that had not seen the fans arrive held 90 to 96%, and missed the stadium at fifteen minutes. The range of a window's `people` was not measured.

## Privacy

[The observer](../docs/reference/privacy.md#network-events) that knows each event is sure of 4.3% of 8-hour stays. Of its mean log odds of 0.67, the pools give 0.39, the stated sums 0.18, and the witnesses 0.10.
Knowing only the usual regions, as the observer of GPS stays does, it gets 0.21. So most of that comes of knowing when the phone jumps between cells.

That 4.3% was first held against the 0.2% of the GPS observer, which does not know its phone's errors. So the same observer was then run on both kinds, 512 trials each.

| 8 hours: rightly sure (mean log odds) | Usual regions | Each report | The keyed hash too |
|---|---|---|---|
| A network's events | 0 (0.18) | 4.1% (0.70) | 6.4% (0.81) |
| GPS | 0 (0.15) | 6.4% (0.72) | 6.4% (0.72) |

So it is the knowledge that tells, and not the feed. The product was not changed. Renewing within 2.3 accuracies, not 1.62, was tried to cut the jumps, and gave 0.74.
This observer takes a phone's recent mark as fixed, though it flips at times that the observer knows.

## Four million phones

The 90th percentile was 20%, for a target of 12%. One moment of Halvern on `usual` was taken apart, for 1,093 squares of 1,000 phones or more. A fifth of them are 250 or 500 m wide.

| | Median | 90th percentile |
|---|---|---|
| As it was | 3.1% | 17.7% |
| Spreading by 0.8 as far | 3.1% | 18.0% |
| A renewed position vouches by its own accuracy | 3.0% | 17.1% |
| Every phone's true position, under the same rule of witnesses | 2.2% | 15.6% |
| Every phone a witness | 2.6% | 13.5% |
| The spread positions, with no cloak | 2.3% | 10.4% |
| Renewing within 2.3 accuracies | 3.0% | 17.2% |
| That, and one in four vouches a level lower everywhere | 2.9% | 16.3% |
| That renewal, and **a quarter that released claims no movers** | 2.8% | 14.4% |

The guess was that the positions were at fault. It is mostly the regions' size, and 12% is out of reach even if every phone vouches.
The estimator gave a releasing quarter more of its parent's pool, for movers. A network has none, and its pools are the phones of quarters that lack witnesses. Only that change was kept.
Storage does that sum without the manifest's parts, so it goes by the carry: over five minutes, which 0.4.0 did not allow, so no closed answer changes.
A GPS feed under such a carry pays for it: a stronger form of the change cost one 0.3 points of median error.

A province of the country of 100 million then read 2.2% and 11% (`country/100000000/usual/1309/17:30/4/2`). That of 500 million read 4.1% and 29% before, and was not run again.

## Every way in

On a real cluster, 9,000 phones each went by JSON, CSV, and Kafka's JSON and CSV, 5 to 20 s late. 6,000 were at one point with an accuracy of 400 m, and 3,000 had a fine fix that coarse ones renewed.
The total was exactly 36,000. But a circle around the point read as few as 3,141: its phones were spread into tiles with no witnesses, and withheld.
The range allowed an area the root of its share of a square's withheld phones. Now one tile may hold them all, and on a second run all 16 ranges held.

## What GPS feeds pay

500,000 rough phones were replayed for 3 minutes, before and after, four times each in turn, on three cores of a busy machine. Both builds have the earlier scan.

| | Before | After |
|---|---|---|
| Median error of 165 circles | 1.37 to 1.55% | 1.41 to 1.70% |
| 90th percentile | 4.9 to 6.3% | 5.4 to 5.9% |
| Proxies' CPU | 16.7 to 19.3 s | 18.4 to 19.7 s |
| Reports refused as `inaccurate` | 2.5% | None |

The runs overlap. Their means are 0.1 point and 4% of CPU apart, which four runs can't tell from chance. The accuracy and privacy studies still leave rough phones' poor fixes out.

## What manifests state

Manifests state the blur, and the withheld phones, for up to 256 squares of 4 × 4 tiles. They also name the regions with a crowded cell, or with too few or too many recent fixes:
one for each four tiles at most, from 256 to 8,192. They state how far any other region may have changed, and every range allows for that.
All of that is made from sums by region, which are held back by 160 ± 30.

## The runs of release 0.5.0

These are match days of [simulated networks](../docs/guides/simulator.md#network-events), against where the phones really were. No real network's events were tried. The errors are for squares of 250 m to 4 km that hold 1,000 phones or more.

| 500,000 phones: city, plan, seed | Median error | 90th percentile | The range holds | At the emptying stadium, worst of four areas | Withheld | Regions really under k |
|---|---|---|---|---|---|---|
| Port Ansel, `usual`, 1301 | 1.8% | 7.8% | 100% | 100% | 0.1% | 0 of 136,230 |
| Port Ansel, `middling`, 1302 | 2.2% | 9.5% | 100% | 100% | 1.4% | 0 of 121,607 |
| Halvern, `middling`, 1303 | 2.6% | 9.2% | 100% | 100% | 2.2% | 0 of 132,823 |
| Halvern, `sparse`, 1304 | 3.1% | 12.5% | 100% | 97% | 6.2% | 0 of 102,319 |
| 4 million: Halvern, `usual`, 1308, every other minute | 2.7% | 14.5% | 100% | 100% | 0.5% | 0 of 248,044 |

Small areas err most: the median is 10 to 16% at 500 m, 4 to 6% at 1 km, 2 to 4% at 2 km, and 1 to 2% at 4 km. With more phones, more small areas hold 1,000.
In a province of a country of 100 million, the errors are 2.2% and 11%. They grow with its phones and its cells.
Ranges are made to hold beside a stadium, so they are wide: typically 18% down and 25% up.

Each row is from `./study NetworkStudy CITY/PHONES/PLAN/SEED/17:05/70/1`. [Privacy](../docs/reference/privacy.md#network-events) has the observers.

## The runs of release 0.7.0

No real network's events were tried. `./study NetworkStudy CITY/PHONES/PLAN/SEED/17:05/70/1` [simulates](../docs/guides/simulator.md#network-events) a match day, and asks about squares that hold at least 1,000 phones.

| Run | Error: median / 90th percentile | Withheld |
|---|---|---|
| Port Ansel, 500,000, `usual`, 2401 | 1.9 / 7.7% | 0.1% |
| Halvern, 500,000, `sparse`, 2402 | 3.3 / 12.7% | 6.1% |
| Halvern, 4 million, `usual`, 2403, every other minute | 2.7 / 14.1% | 0.4% |

In these runs, no region really held under k phones. The median error is 8 to 25% at 500 m, and 2 to 4% at 2 km.
Ranges are wide, typically 25 to 33% down and 30 to 50% up. They held over 99% of the time, and always at the emptying stadium.

`./study MastStudy` asks about circles in towns whose phones report their nearest mast, under `--carry 5m`. Each figure is the median error / the share of ranges that hold / their median width, as a share of the truth.

| Masts apart | A circle of 1 km | 3 km | 5 km |
|---|---|---|---|
| 400 m | 6 / 100 / 92% | 1 / 100 / 29% | 1 / 100 / 21% |
| 700 m | 16 / 96 / 206% | 4 / 100 / 43% | 1 / 100 / 21% |
| 1 km | 26 / 98 / 465% | 6 / 98 / 61% | 2 / 100 / 35% |
| 2.5 km | 38 / 100 / 7,800% | 20 / 100 / 476% | 11 / 100 / 185% |

`./study CellStudy 10000/1/3201` asks about circles of 300 m to 3 km around a crowd of 700 to 10,000, which reports the points of one to three cells. Each figure is the share of ranges that hold the truth.

| Around the crowd | Accuracy of 500 m | 1 km | 3 km | 6 km |
|---|---|---|---|---|
| Nobody | 98% | 100% | No estimate | Mostly no estimate |
| 500 phones a km² on like cells | 98% | 100% | No estimate | No estimate |
| 300 with GPS | 96% | 99% | 97% | 98% |
| 1,500 with GPS | 98% | 100% | 98% | 96% |

On cells of 6 km, [the range can miss a crowd of under 1,000](../docs/reference/limits.md).
