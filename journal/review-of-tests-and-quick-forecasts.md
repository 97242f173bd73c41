# A review of changed tests, two promises and quick forecasts

The reviewer, a model, had written none of this code. It compared commits 3a118e66 and 24e4bfcb. Verdicts are from reading, unless a run is named.
[An earlier review](review-of-limits-and-scopes.md) has `DamageTest`, `LedgerDamageTest` and the checker's rules for a place's notes.

## Tests and rules that ask less

Each follows a change in the product, and none was put back.

| What | How it asks less |
|---|---|
| `FullTablesTest` | Its cluster has 20 MB, not 8. Run at 8 MB, it sheds 15,819 of the 169,000 reports that were all counted. The reserve of [core-4](bug-core-4-full-tables-refuse-every-report.md) now has a test of its formula, which fails without it. The run at 8 MB is the same with and without the reserve, so a cluster that needs it is still to be written. |
| `FullVisitorsTest`, `ShedSilentPhonesTest` | They too have more memory, and assert the same. The changelog tells operators to raise theirs. |
| `LargeTableCopyTest` | It is new, and then lost its bound of three tables asked for. That is back, also under an hour's carry, and it passes with no change to the proxies. |
| `VisitsTest` | A resident may be silent for 90 s, not 100, and is dropped after 90 s, not 120. Both sides of the limit are still tested, and the changelog has it. |
| `SheddingTest` | The test that the shed phones change is gone, since they don't. See below. |
| The checker's holes, under a carry of over 30 s | A hole of up to a third of the carry must show for as long again, not for a carry. After that it takes 2% of the phones, not 1%. P3's own 2% is checked as before. |
| `ReplayEndingTest`, `RandomRecordingsTest` | Files that rename their phones need no longer pass without `--to`. The earlier review weighed that. The older cases keep their six seeds. The new one went from twelve to six, and lets a stream or a long file overshoot by a step. |

No promise or page said that shed phones take turns. A fixed sample is acceptable: nobody is served by being counted, and a phone was already shed for hours on end.
Its price is that an area's sampling error is the same in every overload. The manual now says so.

## Those that ask as much

| What | Why |
|---|---|
| The Kafka rig's `max.block.ms` | It is the patience of the test's own producer. No limit on the reader or the answers moved. |
| Poor fixes that claim 30 km | They must be refused, and the default limit is now 25 km. But plain `chaos` now has no fix between 1 m and 30 km; only `--network` has, and CI does not run that. |
| `SimulatedPhonesIT` | Rough phones' poor fixes are now taken. `RealInputsIT` still sees `inaccurate`. |
| The unruly source's `min-phones` | That source was meant never to be complete. `CatalogCheck` allows just the one value. But see below. |
| A shed phone's returns | Each adds one visit, only after an epoch that shed and kept that phone out. The manual says so too. |
| The checker's `shed` under a long carry | It expects kept phones to count again, and excuses fewer epochs. |
| `Assignment`, `ReportCheck`, `AreaTiles` | They differ only for positions in doubt and excluded ground. A small rest object waives the check of witnesses. |
| `ScarceCoresTest`, `PaceTest` | The cold start keeps its tenfold load and bounds, on cores a tenth as fast. Its old load has a new test with tighter bounds. |
| `TallyPlanTest`, `PlaceCloakTest` and the gateway's | They follow the new plan, floors and states exactly. |
| `bench` | No gate changed. The new `end_to_countable_s` leaves the fault's epoch out of its spread, but states it, and is no gate. |

One is in between. Under a carry of over 30 s, `chaos` now outwaits a surge before the next fault. No run in CI has such a carry.
But the budget lets the next fault come as soon as all is well, and [both findings that went away](an-hours-carry.md#the-fault-run) were about `coverage`, which is promised always.
So a feed that fails within a long carry of an overload is untested. When it was last tried, `coverage` was `null` once, and 0.12 for 0.69 once: [cover-32](bug-cover-32-a-feed-fails-soon-after-an-overload.md).

## The promises

| | Weaker? |
|---|---|
| P1: a coarse report may renew a finer position | In words only. Its phone counts for a carry, through the same faults. Most such reports were refused before. The checker has no phone with both kinds of fix. |
| P3: `min` and `max` bound the counted positions | **Yes, for coarse fixes.** They bounded reported positions, and now bound spread ones. Fixes of 100 to 200 m had the old promise. The brief asks only for exact counts over what is stored, which holds. Three pages still had the old words, and are corrected. |
| P3: a withheld position is none | In words. `max` grows for each blank tile by the most that any tile withholds. |
| P3: `complete` | **Yes, under a carry of over 30 s, with no new words.** The bound on a brief hole takes phones to report at scattered times. If many report together inside it, the answer can say `true` without them, where it said `false` for a carry. That is [cover-33](bug-cover-33-phones-that-report-together-in-a-hole.md), and was not run. |

## A shrunken crowd

Without `Watermark.stopsStandOut`, three of `ShrunkenCrowdTest`'s four seeds fail. With it, 1,000 right phones thinned out and then stopped, beside steady ones that were 15 minutes fast:

| Right phones at the end | Fast ones | Leaving in each epoch before | Caught | With a sample of 100,000 |
|---|---|---|---|---|
| 200, or 60 | 1,000 | 5 or 6 | Yes | Yes |
| 30 | 1,000 | 6 | No | No |
| 30 | 1,000 | 0 | Yes | Yes |
| 30 | 5,000 | 0 | **No** | Yes |
| 100, or 200 | 9,000 | 0 | **No** | Yes |
| 200 | 20,000 | 0 | **No** | Yes |

In the bold rows nobody comes or goes, so there is no noise for the stop to be lost in. The sample of 2,048 loses it. That is a bug and no limit, so [feed-2](bug-feed-2-few-phones-move-time.md) is open again.

## Quick forecasts

| Question | Answer |
|---|---|
| Does an answer say so? | A JSON count gives `earlier_days` unasked, but a young cluster's or a large area's is as low. CSV, the text of `throng count` and CAMARA's device count don't give it. |
| Does the range hold? | Yes. The study gave the forecast every slot, where a gateway reads only some. Run with just those, its errors were the same, and the ranges held 94 to 100% on all six series. |
| And at a blank place that fills? | Less often: 45 to 88% on five series, against 65 to 93% for learned forecasts. |
| Does each number of a batch equal the single question's? | Not the forecasts, past 300 new areas. In one batch of 400, 98 were quick. The last read 2,073 (0 to 2,173), and so did its single question. Another gateway, and the same a second later, said 1,141 (773 to 1,579). The cells of a period's heat map take the same path. |
| Do the benchmark's pages say that they rest on it? | Yes, now: the city's figure has it just below, with what learning would cost. |

## Planted bugs

Six patches no longer applied, nor did `retired/space-alone.patch`. All are renewed, and `checker/planted/run` caught all six. The others apply, and were not run.
