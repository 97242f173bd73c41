# A review of awaited towns, repair by digest, and sheets of places

I am a model that wrote none of these. I read each change, and ran commit 80cb62cce on real processes for a quarter of an hour. Each case ran once.
Up to five clusters shared four cores, so no time here is a benchmark.

## [Awaited towns](short-towns.md)

Clusters had 3 proxies, epochs of 10 s and the default holdback. Phones reported every 20 s under a carry of 30 s, or every one to four minutes under one of 10 minutes.
Each case was a source with a declared area, in a district of its own. After lost tables the judge uses the total of all sources, so those cases took turns.

These are [cover-94](bug-cover-94-what-awaited-towns-miss.md):

| Case | It read | 0.6.0 |
|---|---|---|
| A source has grown by 29%. Its JSON client pauses for 40 s, and returns without another town of 1,200. | 0 phones, `true` | The same |
| After such growth, a run closes for one that lacks a sixth of that town | `true` after three epochs | `true` |
| All proxies restart, the feed returns without half a town of 1,200, and another source gains 700 phones far away | 586, `true` | Not run |
| A killed run's successor lacks 35% of a town of 1,000. Then 500 phones pass through for 30 s. | `false`, and then 635, `true` | `true` throughout |
| It lacks 8% of 8,400 phones in twelve tiles, in the square of a city of 36,000 | `true` after two epochs | `true` |
| Under the long carry, it lacks 12% of 8,000 that report every four minutes | `true` for 12 epochs while over 3% short, and then `false`. With two minutes, for two epochs, and with one, for one. | Not run |
| **Healthy:** a deploy overlaps and kills the old run, as 240 switch off in a stadium of 6,000. That is 0.8% of the feed. The crowd walks home. | `false` to the end, six minutes later | `true` |
| **Healthy:** the same, but the old run closes | `false` for two epochs, and then `null` to the end | `true` |
| **Healthy:** such a kill while an airport of 3,000 empties by 20% a minute, in a feed of 33,000 | `false` to the end, with a `coverage` of 0 | `true` |

The first two were then mended, and read `null` in a second run. A surge that switched off during the pause still left its town `true`, as it should.
But after a surge of 2,500, a town of 1,500 that never returned still read 0 and `true`.

These were right:

- **Short:** a JSON client returns without a town, where 0.6.0 read `true`; it pauses twice; a named part returns without a third of a town; the restart above with no growth; under the long carry, a successor or a JSON client lacks 40% of a town or more.
- **Healthy:** a town's whole crowd moves in an outage, or most of it in a restart of all proxies; a night of 1.5% a minute with two deploys; a night and a kill under the long carry; six deploys within two seconds of an epoch's end.

**Unexplained:** in the cluster of twelve sources, one epoch was `false` everywhere, though each source had declared its area. In it one source was deployed, and one with a surge fell silent. Deploys alone did not show it again.

Kafka, shedding, recordings and a wider service area were not run.

### Do the promises say less than 0.6.0's?

**Yes.** The sentence on short counts is the same, and most lacking towns that 0.6.0 excused are now promised to show. But these remain:

| Less than in 0.6.0 | |
|---|---|
| Phones that switch off as any feed is replaced can cost `true`, and after a kill that lasts until `source retire`. 0.6.0 said `null`, and only for a feed with no `--part`. | P3 sets the line at 1% of a feed. The code sets it at 2% of any town, as the healthy cases show. |
| A sender's fall of 15% costs `true`, and not only a source's | New with this rule |
| There is no `coverage` where phones are unknown, and such a source affects every area unless it has declared one | As [the last review](second-review-of-the-last-senders-rule.md) found |
| No more phones are kept out than usually switch off | Likewise: 0.6.0 listed that only under a long carry |
| A killed run's successor that lacks 2%, and 2% a minute, is `true` at once | Likewise: beside other feeds, 0.6.0 said `null` for five minutes |
| A loss shows from 160 phones, and not from 100 of a source | Likewise |
| The upgrade can hide under half of a town | Likewise |

The list of unseen losses lets new phones in the same town make up for a loss, which may cover the passing crowd. It has none of the other short cases.

## A segment that two servers hold alike

**It promises less in one case.** 0.6.0 compared every block of a copied segment with the signed manifests. Now a segment that two keepers hold alike, with sound checksums and the right last manifest, is copied to a third.
That needs two servers that lie, or the same wrong bytes under a right checksum on both. Nodes are trusted not to lie, either of the two would already answer wrongly, and `storage.md` states the exception. So no promise changes. That case was read, and not run.

The cluster had four storage servers and three finished hours, which 0.6.0 wrote.

| Case | Result |
|---|---|
| An emptied server of this release refills beside three of 0.6.0 | All 34 segments had their old bytes |
| It refills while 8 segments have one bad copy each: a flipped bit, a cut end, or another hour's file | It took no bad copy, and after `status --check` none was left |
| Both other copies of a segment have the same bit flipped | It took neither, and that hour got 503. Once one copy was mended, all three were. |

Two closed answers kept their bytes throughout.

## [Sheets of places](100000-places.md)

The same cluster began with 300 places under 0.6.0. Eight places had crowds of 200 to 410, among them those around the 65,536th.

| Case | Result |
|---|---|
| `place add` of 98,700 before `upgrade finish` | Refused, naming that step. It took 54 s to say so. |
| The same after it, and the leader is killed with 3 of 98 sheets | The command succeeded, and every node came to hold all |
| The leader's and two storage servers' disks are emptied, a sheet on a third is cut, and the gateway restarts | Well again, and closed answers kept their bytes |
| A backup, 1,000 more places, and then every disk is lost and restored | All 100,000 came back, the last from the operator's folder. Closed answers kept their bytes, and new crowds were counted. |
| `init` with 12,000 places, and the nodes start without `data/` | They name the lack, and `status` mends it |
| A backup's sheet is cut | `restore` refuses and names it, though as "damaged in 1 hours". The next `backup` mends it. |
| One sheet is damaged on every storage server | **`status --check` passes:** [ops-62](bug-ops-62-a-check-reads-no-sheets.md) |
