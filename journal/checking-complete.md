# Checking `complete` from the clients' record

## The problem

P3 said that `coverage` is right to 0.02, always. [No design can keep that](coverage.md), so `chaos` failed now and then on a cluster that did what its docs said:
a dead feed's town read 0.6698 for 0.6916. And it passed a wrong cluster, since it had no fault in which a feed closes. With the new `closed-feed`, release 0.4.0 gave `coverage` 1
for a town of which 6% was counted.

The promise is now a flag with a rule. A model that did not write the proxies' side wrote its check, from the rule's words and without reading that code.

## The options

| Option | Verdict |
|---|---|
| Check only the outcome: no `true` with over 2% kept out, and `true` within the budget. | Kept, but too weak alone. A hold that is one epoch short keeps nobody out when phones report every epoch, and would pass. |
| Work the flag out exactly. | Not possible from outside. Each threshold goes by a held-back number, and each pause by the feed's own clock. The checker would need the proxies' secret and their declarations, and would then share their mistakes. |
| **Work out where the source surely fails, and where it may.** | Chosen. `SourceModel` runs the rule twice, with every doubt for and then against the source. `true` is wrong in the first set, and `false` outside the second. |

The holdback's margin is four deviations. It changes slowly, so a run has few independent draws.

The record can't show which phone tables a fault lost. So a fault of servers beyond the budget excuses a `false` for a carry and two epochs, as it excused a `null` before. A fault
upstream of a feed excuses nothing: the record has all of it, and the first `true` after it is held to the epoch.

## The feeds that misbehave

The unruly feed and the JSON client can never be complete, so with them no area would be `true`, and a needless `false` could not show. Leaving them out would lose the late, duplicate
and outside reports. Both are now declared to serve one empty tile. The whole service area is then never complete, so one case of `PromisesIT` runs without them.

## What attacking the words found

These came from reading, before any code of the rule ran.

| The run | What the words gave | The change |
|---|---|---|
| A producer dies behind a live feed. | `true` for `max-delay`, with a quarter of the phones out. With a carry of 12 s, all were out for 13 s. | A pause that is unusual for its part is a break, and fails once 1% run out. |
| A lag grows with no pause. | One `true` epoch with a quarter out | An open break goes by the newest report's time. |
| A source has 3% of an area, too thinly to show in any tile. | It served nowhere. | The phones that no child shows are served by the parent. |
| One tile's rows are refused, in a crowded square. | 5% read as 0.4%. | Refusals are counted by tile. |
| Phones move from a dead source to a live one. | They counted as missing: 0.5 for a true 1 after a takeover. | The missing are at most those that ran out. |
| The same | The live source's carry was called too short. | An absence belongs to the source that the phone left. |
| A rollout follows a restart within a carry. | Incomplete for ever | A run inherits the age of the one that it took over. |
| A killed proxy's rows are sent again, and all count. | `false` within the budget | The lost rows must be over 1% of a carry's. |

## What the runs found

Each run had five cores of a machine whose load was 50 to 95.

| Run | Finding | Whose fault |
|---|---|---|
| `closed-feed`, `dead-producer` | A loss was spread by its source's frozen shares, though some of those phones now came through the other source. A town with nobody out read 0.95. | The proxies'. A loss now lies where its phones ran out, and the worst error of an even one is 0.014. |
| `dead-producer`, then `deploy` | `false` for five epochs too many. The new run had only late phones, so its newest time jumped as the old one closed, and that break took over the phones that the last one had lost. | The proxies' |
| `overload` | `null` everywhere, since a source that was never complete served wherever its late rows showed. | The proxies' |
| The first run | No epoch was held to `true`. The simulator's timers fire in the order of its phones, so each named part sent in bursts, and every epoch may have had a break. | The load's. Its phones are now shuffled, and a run says when it had no complete count to check. |
| `closed-feed` | A `null` was called wrong for an area whose own phones were lost evenly, but which reached into a district that had lost none. | The checker's. A number is demanded where the area's districts lost alike. |
| Seed 8103 | A log was said to hold a phone. Without the unruly feeds, some phones have no hash, and 0 was searched for. | The checker's |
| A review by another model | A short count passed if `complete` was `null`. | The checker's |

Once the proxies' faults were fixed:

| Run | Commit | Result |
|---|---|---|
| Seeds 8101, 8102, 8104, 8105 and 8107, of 45 to 50 s with faults beyond the budget; 8106, which drew none | `007928e` to `f0d29f1` | Pass. Seed 8103 had only the false alarm above, and was not run again. |
| Seeds 8301 and 8302, of 35 s with faults beyond the budget, side by side on five cores with `--fresh-within 15s` | `6c1eda1` | Pass |
| `PromisesIT`'s mixed faults beside a second cold cluster, on five cores | `2bec615`, and `6c1eda1` | Before tallies were raced, it lost phone tables within the budget. After, it passed, as did its neighbour: seed 8201 with `--cold-start --within-budget`. Each was run once. |
| `record.py kill:leader lag:lib:30+50/45` | `f7be551` | Pass. The lagging town read 0.434 for 0.441. |
| Seeds 9101 to 9120; the even ones with `--no-unruly-feeds` | `4647af3` | 17 pass with faults beyond the budget, and 9106 drew none. 9109 fails: [ops-41](bug-ops-41-a-foreign-newest-log-stops-a-server.md). 9117 fails P2 by 0.6 s, with four clusters on seven cores and stalls of up to 4.9 s. Neither was run again. |
| Seeds 9121, 9122 and 9124 to 9126 | `a546955` | Pass. Just before it no run with old hours could start, since proxies had begun to wait at manifests that name no catalog. |
| All 34 planted bugs | Various | Caught. The run of `P3-settle-too-soon` at first ended before the hold did, and now goes on. That of `P4-follow-a-clock-jump` was stopped after 23 minutes of checking 40 days of epochs; a run now ends once storage has an epoch that has not begun. |

## What is left

- No load of `chaos` breaks only `refused` or `carry-too-short`, though the checker [now has their rules](restoring-the-checkers-rules.md). A fault that makes phones report seldom would leave the rest of its run undecided, since that rule remembers ten minutes.
- The unruly feeds' refused and poor reports leave most small areas undecided, since all of them are taken to be in each area. A run with `--no-unruly-feeds` held 432 of 944 areas and epochs to `true`, and 260 to `false`.
- The surge of an overload comes through the unruly feed, so the whole service area's `coverage` is checked under shedding only by `OverloadIT` and `checker/record`.
- `--full-size` and `--dir` have not been run with these checks.
