# Checking the limits, strict CSV and the changed fault tests

A tester, a model that wrote none of the code, checked commit 25660f08. All inputs were made up by it. What was fixed later is in each bug's own file.

## `feed`, against release 0.4.0

124 files went through `ReportCsv`, `RowParser` and `Replay` of both builds, with no cluster. 50 of them were recordings. A stream was a file with a pause every 777 rows.
The three cases marked * were then shown on a real cluster of the new build.

| Input | 0.4.0 | Now |
|---|---|---|
| * Phones stay about a minute, and a fifth are an hour fast | Time stays | Time moves by an hour, and `feed` exits with 0: [feed-2](bug-feed-2-few-phones-move-time.md) |
| * Each id reports once, and a twentieth are ten minutes fast | Time stays | Time moves by ten minutes, and `feed` exits with 0 |
| 160 fast phones that report often, beside 2,000 that seldom do | Time moves | The same |
| * A row with no time or fix, and words in three other columns: `van-a,,,,Bob,offline,nofix` | One `invalid` row | It stops, as at a header |
| An unused column with Spark's `\"`, or a tab-separated field that starts with a quote | Read | It stops, as documented |
| Snapshots 15 minutes apart, with new ids and 2% fewer phones each time | Read | 3,220 of 3,720 rows need `--to` |
| A second day with new ids and 5% fewer phones, or with 45% of the same phones | Read | It needs `--to`, as documented |
| All ids change every ten minutes, in a file longer than the window (cut to 20,000 rows) | Read | 37% of the rows are refused. Time goes on past them, so they can't be fed again. |
| 100 phones that report each 50 to 70 s; or a thin crowd of short trips | Read | In one seed of three each, the last epoch needs `--to` |
| A column `accuracy_at_fix_time` | It asks | Ignored |
| `realtime_accuracy`, `converted_accuracy`, `horizacc`, `posacc` | Ignored | The same |
| An accelerometer's `acc_x` | Read | It asks whether that is the accuracy |
| A last column named `"speed`, a line break, and `(km/h)"` | Read as m/s, with one `invalid` row | Read as m/s, with none |

These gave the same reports in both: every line ending, byte-order marks in joined files, titles, footers, `sep=;`, psql's tables, notes of many lines, and empty fields beside quotes.
So did recordings with random intervals or short sessions, and ids that all change at once within the window.

## The other commands

| Command | Ran | Found |
|---|---|---|
| `up --country` | Six spellings of up to 20 mobile numbers in each region, through `PhoneNames` | The national format is a second phone in 42 regions: [feed-7](bug-feed-7-one-phone-two-names.md) |
| `cert revoke --old` | On a cluster, for a feed, an operator and a gateway | The feed's old copy is refused, and the new ones work. With no renewal before it, it says "Revoked" and revokes nothing. |
| `place add` | A file with seven faults, four empty geometries, and two points where four places overlap | The seven are listed together. Overlaps are named one a run, once all else is mended. |
| CAMARA | Ten questions on a cluster: past and coming hours, both versions, and lists of geohashes | No fault. The specification does count people in a cell. |

## The limits

A row is a limit only if no fix is possible, and the answer still says what it does not know, by its range, `complete` or a refusal.
The tester let a row pass where the answer is by definition about the input, such as the rows received or the positions reported. It did not where one of Throng's own promises breaks with no sign.
For a leak that every fix would have, there is no answer to judge. No privacy study was run again.

| Row | No fix? | Does it say so? | Verdict |
|---|---|---|---|
| A plain CSV that is cut short | Yes | `complete` is about the rows received | Limit |
| A recording's time | No: a minority moves it | No | **Bug**, feed-2 |
| Two unrelated names | Yes | Counts are of names | Limit. Two spellings of a number are a **bug**, feed-7. |
| Visitors across a restart | Yes, as no phone may be on disk | The range and the bounds hold both | Limit |
| A phone with no visit left | Yes | Only from about 90 phones on. A true 360 read 272 to 330. | Limit. Fewer are a **bug**, est-19. |
| Phones with no position | Yes | By `complete` and `max`, and not by the range | Limit, reworded |
| A gateway's clocks | Yes | 503 | Limit |
| A disk's own damage | Yes | No: `status` says that all is well | **Bug**, core-16, where it was listed too |
| Moved `bounds` of 0.3.0 | Yes | No | **Bug**, ops-12 |
| The catalog of 0.4.0's epochs | For the ledger. The gateway's fix was not tried. | No | **Bug**, ops-26 |
| A room in a named place | Yes | Its counts keep k | Limit |
| `sparse` positions are used | Yes, measured for any rule | | Limit |
| A daily habit | Argued, and no fix was measured | | **Bug**, leak-10 |
| Disks that are all put back | Yes | No refusal | **Bug**, leak-8 |
| Regions with under k true phones | Yes | k is of reported positions | Limit |
| Two stolen proxy keys | Yes | No refusal | **Bug**, leak-10 |

The tester expected phones with no position to fail, and was wrong. On a cluster with a city of 20,000 and a village of 500, both runs read `complete: false` in the village.
With 300 of the village's fixes coarse, `high` was `null`. With 2,000 more phones that had no fix, the range ended at 845, and `max` was 2,820. Under 2% of phones with no fix was not tried.

## The fault tests

The tester read each change since 0.4.0, and planted no bugs.

| Test | Judgement |
|---|---|
| `UnprovedStaysTest` | **Looser.** After a short gap, nothing checks any more that the 20 epochs before the crowd is due read about 500. Where a `null` estimate became a range, its width has no bound. `allThatIsKeptCanBeAskedAbout`, with a retention of ten minutes, is gone. The restart's crowd now waits eight epochs into the new run, so one that leaves while the proxies are down is not tried. |
| The gateway's `RestoreTest` | **Looser** in one case: with today's manifests, the old disk is server 0 or 3, where it was each of four. The rest is stricter. |
| `OverloadTest` | **An easier load:** four calm epochs before the surge, where there were two. Its check of `coverage` as shedding eases is stricter. |
| `FaultSimulationTest` | **Looser.** It held every manifest to a `coverage` of 1. It now only rules out three of the sources' rules, so a fault that shows as another passes. |
| `OverloadIT` | It checks the share that was shed in `dump`, since a partner now gets no `coverage` there. |
| `LostHistoryTest`, `RefusedPositionsTest` | Each lost a test that was expected to fail, and so guarded nothing. leak-8 now needs one again. The other two of `RefusedPositionsTest` assert the limit. |
| `StorageClocksTest`, `VisitsTest`, `DamageTest`, `PlaceVisitorsTest` | A test that was expected to fail now asserts what is documented. The cases of shedding moved to `ShedVisitorsTest`, with the same bounds. |
| `LostCatalogTest` | As strict, and each case runs twice. With a manifest of 0.4.0, it does not check that a revocation survives the first settings. |
| `LoadShedderTest` | As strict. Its case for slow tallies has a successor in `PaceTest`. |
| `SlowTallyTest`, `SlowNodeTest`, `JsonFaultsTest` | Stricter: marks are gone, and the limits are the same. |
| The checker's `VisitorScan` | It follows the new definition in the manual, and has no new tolerance. |
| `TwoHoldersTest`, `RandomFaultsTest`, `FreshnessIT` | Unchanged |
