# Excluded ground

A transit partner's key watched a place of worship fill from 160 to 539. k and the holdback hide a person, but not a group.

## Where an excluded phone goes

Only the last of these was built. The others fail by argument.

| Option | What an observer gets |
|---|---|
| Drop its report, as if from outside | The exact total falls by one as it steps on the ground. |
| Count it in the total, but don't carry it | Each report that it misses shows in the total, as no other phone's does. |
| Count it as a phone with no position | Manifests state how many those are, and by tile, which is the crowd. Its source also becomes incomplete. |
| Blank the answers only | Storage has the crowd, and so has the difference of two wider areas. |
| **Carry it in the rest object, and in no other number** | The rest object grows. |

`PositionRule` has the rule. The table keeps only that the phone is excluded, so a refused position is not carried into a region when the exclusion ends.
Its source's numbers leave it out, like a phone that is outside, except for `min-phones`. With no tile in the census, it would have made its source serve everywhere.

Three things were not in the first plan:

- A named place keeps a silent phone for four carries, so an excluded one must be taken out by itself.
- A poor fix was sent rounded to 300 m, which can't be held against a cell. Its unused speed and heading now carry the remainder.
- A phone that loses its fix indoors was forgotten, and then counted against its source. It now stays marked.

## What shows

[The impact assessment](../docs/reference/impact-assessment.md#excluded-ground) has the figures. One visitor is no better seen than anywhere else. A crowd leaves its tile, and shows in the rest object instead.
The guess was that a large city's rest object would drown 400 phones. It does not: its noise grows only with the root of the number of tiles, from 93 at 40,000 phones to 174 at 400,000 and 220 at 4 million.
It tells nothing of which ground, so many exclusions hide each other.

The first visitor's observer froze the neighbours at one epoch. With no holdback it was sure of only 18% of open stays, where it now is of 92%: their coming and going is what carries a weight across a multiple of k.

## Answers

Regions wider than a cell still overlap the ground, so its plain count is a small number that reads as nearly empty. A flag beside it would not help a program that does not know the flag.
So the numbers are `null`, as in a gap. `excluded` is a share, since nearly every large area will touch some ground, and is left out where it is 0, so that closed answers keep their bytes.

The first real cluster showed a wrong answer. With 400 of 8,900 phones excluded, an area elsewhere read 2,862 (2,765 to 2,978), where it had read 2,658: the estimate handed the rest object back to the tiles.
Stating the excluded phones would mend that, and publish the crowd. So a manifest says only that some ground is excluded. A tile then gets no more than its usual leftover, and the range allows for blank tiles being empty.
That still filled the blank tiles with the crowd, until [manifests stated their phones](bug-est-50-an-excluded-crowd-raises-distant-estimates.md).

## Cost

With 10,000 circles of 70 m in Halvern, on a busy machine, `exclusion add` took 11 s. A gateway's first answer took 1.4 s, to widen them. After that, a circle of 20 km took 60 ms, and a heat map of the city 130 ms.

## Checks

`chaos --exclusions` passed five seeds. Three drew from kills, pauses, splits, old and empty disks, a lost hour, a thin link, replacement, a rolling restart and a forked disk; one had dead feeds, and one overload. It caught both planted bugs.
On a real cluster, an exclusion and `json-opt-out` held after a restart, old disks and settings on some nodes and on all proxies, a restore with old settings, and a restore of a backup from before them.

## The observers' figures in full

Somebody spends an hour in a building 30 m square, in Halvern at night. The observer of one visitor knows every other report. That of a crowd knows none, and compares
the hour with those before and after. It *notices* a rise that comes by chance on one night in 20, so 5% is luck. Each cell is open ground → **the building excluded**.

| | 40,000 phones | 400,000 | 4 million |
|---|---|---|---|
| Sure of one visitor | 0 → **0** | 0 → **0** | 0 → **0** |
| The same, with the noise taken away | 46% → **1%** | 92% → **1%** | 100% → **0** |
| A crowd of 400 adds to its 1,600 m tile | 370 → **6** | 382 → **12** | 385 → **12** |
| It is noticed there | 100% → **24%** | 100% → **26%** | 100% → **6%** |
| Once excluded, it adds to the phones in no region | **259 ± 93** | **356 ± 174** | **356 ± 222** |
| It is noticed there | 0 → **82%** | 7% → **71%** | 0 → **26%** |

A phone is never moved off excluded ground along its velocity, and no other is moved onto it.

## The observers in release 0.7.0

With a building of 30 m square excluded, the observer was never sure of one visitor's hour there at night.
A second observer knows no reports, and looks for a crowd of 400 by comparing hours.
It notices the crowd this often, where 5% is luck:

| Phones in the city | 40,000 | 400,000 | 4 million |
|---|---|---|---|
| In its 1,600 m tile, on open ground | 100% | 100% | 100% |
| In its tile, once excluded | 24% | 26% | 6% |
| Among the phones in no region, once excluded | 82% | 71% | 26% |

So **a large crowd on excluded ground still shows, though not on which ground,** to storage and to a key for the whole service area.
With the totals of withheld tiles, which storage also has, the 82% becomes 99%.
With only one exclusion the partner also knows where, so exclude all places of a kind.
A margin of 50 m takes the tile's 26% to 8%. The figures are from `./study ExclusionStudy PHONES TRIALS`, with 200 trials, or 50 at 4 million.
