# A review of flows' privacy

This is a model's review. It wrote none of flows, and no person has checked it. It read [the derivation](flows-privacy.md) and the code, and ran clusters and observers.

- **The guarantee holds as stated:** ε = 1.98 at δ = 10⁻⁵, for one phone's legs of one day, against none.
- **"Flows make no observer better off" does not hold.** The observer of a long daily stay about breaks even. [Some others gain](#is-any-observer-better-off).
- Four kinds of [wrong answer](#what-use-found) were found, and are fixed.

## The numbers

A separate program took the deviations from `FlowRules`, and integrated the privacy loss numerically. It used neither `FlowBudget` nor the closed form.

| | Trips alone | With places |
|---|---|---|
| μ² | 0.1476 | 0.2346 |
| Clipping | 1.83 × 10⁻⁶ | 4.04 × 10⁻⁶ |
| ε of a day | 1.506 | 1.983 |
| Of 7, 30 and 92 days, at δ = 10⁻⁵ for each | 4.03, 8.96, 17.77 | 5.41, 12.36, 25.20 |
| One day's legs against another's, at δ = 2 × 10⁻⁵ | 2.12 | 2.81 |
| A day at `holdback` 0.99, 0.9 and 0.5 | 1.52, 1.69, 3.29 | 2.003, 2.23, 4.38 |

All agree with the derivation. There is almost nothing to spare: any new draw, or 1% less noise, passes 2.

- **The clipping.** The argument must be made for the number before its threshold, since a blank has no one holdback. The threshold is then applied to that number alone, so it stands.
- **One day against another** doubles μ², where the triangle inequality would give four times. A leg that moves across an edge shifts a comparison by 1, and not by ½. But it then shifts no count, and a count's 0.0025 is over a median's 0.0024.

## The code

| What the proof needs | What was found |
|---|---|
| The ration | `LegWriter.offer` alone adds to a log. It prices all of a phone's day again, so a leg that is known late can't slip in before others. |
| k | A number has 2 legs of a phone at most, and is stored from 2k. `FlowBlock` refuses less. A period takes the greatest k since its start. |
| Medians | Whether there is one goes by the noisy count, and each edge by earlier noisy results. Raising k in a large block goes by released rows. |
| Independent draws | A name is the pair, one of 39 steps, and the first slot. A day and its first hour share a slot, but no level. The sampler's further blocks count from 64 up. Flows keep the unraised key. |
| One log of a shard a day | A log that began after the first released hour's close never counts. That covers restarts, lost tables and short memory. |
| Midnight, zones | A leg's day and hour go by its time alone, and settings by the day's first slot. |
| No phone changes another's legs | A sweep reads only a position that stands, or the mark of hidden ground. `Eviction` takes neither, and `RowRule` uses no older position. |
| Opt-outs | They stop reports before any table. The phone's earlier legs still count. |
| What a block or manifest states | k, the holdback, the period, `FlowProgress` and the partial shards. Only the last two go by phones, and only through the faults that are taken as given. |

**On a cluster.** With `holdback=0`, 41 phones followed one restless itinerary for 49 hours, so each stored number was 41 times one phone's part. (Once shards were lost, 30 were left.) They stayed 18 minutes at a time, passed up to three of 16 places between stays, and fell silent now and then.
One proxy was killed on the first whole day. On the second, the cluster was restarted at 00:25, and two proxies were killed at 03:00.
No part was over 2. In each table, day and kind, the squares added up to 12 at most, and reached it. In another run, 19 phones with 15 trips each gave no row, and 30 gave 60 each way.

## What it does not cover

The manual now says the first three.

- **A day is of legs, and not of reports.** A trip or visit belongs to the day in which it ends, and a stay is known 15 minutes late. So one day's reports can also change legs of the days beside it.
- **A change of the time zone can cut a day short,** and each day has a whole ration.
- **`complete` and `blur` are made from the counts' manifests.** They show nothing new, but have only the counts' protection.
- **When memory is short, a shard's own exact bytes decide whether its log goes** (`ShardFlows.outweighsVisitors`). The partial shards show that, and nothing does with flows off. An observer would need the keyed hashes to use it.
- **`throng_flows_bytes` is exact,** and rises by 48 as a phone comes into a flow place. Like the proxies' other metrics, it needs a monitor's certificate beyond loopback.
- **Turning flows on or off gives the counts a new key.** The slowest noise is then drawn a second time, and a ladder's windows are seen under both. That was not measured.

## Is any observer better off?

```sh
./study HabitStudy 400000 30 24   # about an hour of CPU
```

With flows off, `StayObserver` reads the cells at one known address in Halvern. With flows on, it reads them under 1.1 times the holdback, and `FlowObserver` adds the exact odds of the rows that `FlowCloak` gives.
Both know every other report. Each of the phone's pairs has 450 other legs, so that it always has a median.

A *commuter* makes two trips a day. A *rider* also passes two stations each way, which is 12 legs. A *whole ration* is 12 trips, 12 legs between places and 12 visits.

Each cell is how often the observer is rightly sure after 30 days, and its mean log odds. Those add up over sources. A row has 192 trials, in 24 tiles. Flows have 400, and each is joined with each.

| Daily at the address | Off | On, cells alone | And a commuter | And a rider | And a whole ration |
|---|---|---|---|---|---|
| No cell shows it | 0 | 0 | 0 (0.25) | 1.3% (0.58) | 38.8% (2.31) |
| 20 minutes | 27.6% (1.67) | 21.4% (1.42) | 25.4% (1.68) | 31.8% (2.01) | 60.1% (3.73) |
| An hour | 41.1% (2.50) | 32.8% (1.98) | 36.4% (2.24) | 42.0% (2.57) | 66.1% (4.29) |
| 8 hours | 69.3% (5.64) | 66.7% (5.00) | 69.8% (5.25) | 72.5% (5.58) | 83.6% (7.31) |

The raise takes 0.24 ± 0.09, 0.52 ± 0.09 and 0.64 ± 0.15 from the three stays. Those are standard errors over tiles, and that of a change in a share is 3 points.

- **A commuter is no worse off, and a rider with a stay of an hour or more about breaks even.** The design had calculated 86% off and 81 to 85% on.
- **A rider with a short stay is worse off,** and so is any phone in a tile that releases nothing.
- A whole ration needs 13 stays. If the observer knows each address, the raise takes about 3 from those, which is more than flows give. If it knows only the zones and places, it gains.
- With flows off, 8 hours gave 69%, where [the privacy study](observers.md) has 84 to 88%. That has 32 trials in four tiles, and tiles differ widely.

| Option | |
|---|---|
| A larger raise | It would cover riders at one address, and cost accuracy in step. It takes nothing from an observer whom the cells tell nothing, so no raise makes the claim true. |
| Fewer tokens | That cuts the last column only. A rider spends few of them. |
| **Keep 1.1, and state the figures** | Flows are off by default, and what they show is within their ε. |

The study leaves out named places' counts, whose holdback is raised too, and 4 million phones.

## What the raise costs

```sh
./study HoldbackCostStudy 400000/1   # a few minutes
```

The same questions of the same phones, flows off → on, on one seed. Errors are medians.

| At 400,000 phones | Halvern | Answers | Port Ansel | Answers |
|---|---|---|---|---|
| Error in squares of 500 m | 6.5 → 7.9% | 32 | 6.3 → 6.4% | 105 |
| 1 km | 4.3 → 4.9% | 199 | 3.5 → 3.9% | 270 |
| 2 km | 2.5 → 2.5% | 332 | 1.5 → 1.5% | 372 |
| Their ranges hold | 95.6 → 95.7% | 563 | 98.3 → 98.8% | 755 |
| Their width | 24.5 → 25.5% | 563 | 21.7 → 22.8% | 755 |
| Error of 150 to 499 present at a landmark | 5.6 → 5.7% | 723 | 4.7 → 4.9% | 2,790 |
| Of 500 or more visitors there | 4.6 → 4.5% | 719 | 2.7 → 2.8% | 957 |
| Movers who keep a vector | 10.8 → 9.5% | | 8.5 → 7.4% | |

## What use found

The manual alone answered where riders come from and how long they wait. Its first walk-through had too few riders to show where they go, and was replaced.
The first two rows are of 60,000 phones with no holdback. Fed from 14:00, the hour from 17:00 had 8,506 trips, and 1,517 s from Centre to East.

| Case | The answer | Now |
|---|---|---|
| Fed from 16:45 | 4,990 trips, and `complete` | It is not complete until 4 h 15 min have been followed. |
| No reports from 16:15 to 16:55 | 1,902 s, and `complete` | The same |
| 100 trips across 400 m of excluded ground | No row, and `complete` | All 100 count. |
| An hour before the cluster existed | "Too few trips" | It is a gap. |

Closed answers kept their bytes through the loss of the leader and a storage server, a gateway's restart, and changes of zones, k and the time zone.
Five keys' scopes, an opt-out list, hostile names in CSV, 34 odd questions and 66 odd zones files gave no wrong answer.

**Wrong guesses.** That the cells would lose a sixth of their evidence to the raise, as 1.1² says. They lost 11 to 21%, and least for the stay that matters most. And that a zone smaller than a cell gets no ground: it takes a cell that it touches, if no other zone holds that cell's middle.

## The observer of a habit, in release 0.7.0

While flows are on, every other holdback is 1.1 times as large. At 400,000 phones, that adds about half a point to a square kilometre's error, and **does not make up for flows to every observer.** After 30 days, the observer of a habit is rightly sure this often:

| A daily stay at a known address | Flows off | On, with 2 trips a day | By train | With every leg that is allowed |
|---|---|---|---|---|
| None | 0 | 0 | 1% | 39% |
| 20 minutes | 28% | 25% | 32% | 60% |
| 8 hours | 69% | 70% | 72% | 84% |

These are from `./study HabitStudy 400000 30 24`, with 192 trials in [other tiles](#is-any-observer-better-off) than those below. Differences under 6 points may be chance.
