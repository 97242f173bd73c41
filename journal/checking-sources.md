# An independent test of named sources

## The problem

[Named sources](named-sources.md) replaced a promise and its fault tests. A model that wrote none of that code or its checker used it as an operator and a partner would,
and compared the new tests with those of release 0.4.0. This file is what it saw at commit 2ca7d027, and again at a515d520. Later fixes are in the other file.

## What was run

Real clusters of eight processes with default settings, on three cores of a busy machine. Phones stood still in towns of 300 to 20,000, and reported every 10 s unless a row says otherwise.
Reports went through `throng feed` and JSON. The library was used only through `feed`. Each case ran once.

| Case | What it read |
|---|---|
| A recording, its next file, and a file cut in mid-epoch | `false` for the first three epochs, then `true` throughout |
| Rows sorted by phone, each sent twice, or 5% with poor fixes; a town of 300 | The same |
| Rows on the minute, with a carry of 90 s | Never complete until `max-delay` was raised, as `feed` advised |
| Phones every minute, with the default carry | `false`, `null` |
| Half the rows unreadable | 0.500 for 0.500, and 0 in their town |
| A feed closed, or killed; a JSON client that stops; a named part killed | `false` from the first short epoch. The closed feed was complete a carry after its next run began. |
| A third of the fixes too coarse | 0.69 for 0.67 |
| A rolling restart; an overlapping deploy, after which 4% switch off; 4% outside for 20 minutes | `true` throughout |
| `down` and `up` under live feeds | One gap, and `false` for three epochs |
| Eight operator's commands while five sources started | None failed. That is too few to show that a race is handled. |
| CAMARA's device count, of a short area | No data |
| In virtual time: one proxy and one storage server, or a site, fail at a random step under complete sources | `true` throughout, in 300 of 300 seeds |

Not run: an upgrade from 0.4.0, shedding, the map, CSV answers, the forecast, metrics and alerts.

## Short counts that read `true`

Each is a replay of two towns of 8,000, in which one town's rows go bad after 80 s.

| The rows | At first | At a515d520 |
|---|---|---|
| Times 400 days old or ahead, as after a GPS rollover | 8,000 of 16,000, `true`. `feed` exits with 1. | The same. The refusals seem to be declared at the run's start or end, and not in the epochs that lack the phones. |
| Wrong times, fed with `--from` and `--to` | The same, with exit code 0 | `false`, 0.50 |
| Latitude and longitude swapped | `true`, though `feed` said that they were lost | `false`, but 0.9999 for 0.5 |

Three [listed exceptions](../docs/promises.md#losses-that-nobody-can-see) were easy to reach.

- A feed of 3,000 phones was killed, and one of 30 started under the same name. The town read 0 and `true` a minute later. Feeds that share a certificate share a name by default.
- A third of a town began to lag by 45 s. It was `true` for two short epochs, and then had a coverage of 0.9999 for three, since the short epochs had become its baseline.
- A fifth of a town began to report once a minute. It was `true` for seven epochs, with about 5% out.

## Whole counts that read `false`

| Case | What it read | Why |
|---|---|---|
| 2% of 20,000 phones switch off for 20 minutes, and come back | `false` and `null` for 16 epochs, and on and off for seven more minutes. With 4%, for 55 epochs. | One long absence counts as `carry-too-short`. No carry is long enough to cure it. |
| 1.5% of the rows, at random, have no fix | Never complete, with 8,000 of 8,000 counted | `refused` goes by rows, not phones. |
| A JSON source posts five phones once a minute, 30 km from a healthy town | The town is `false` in 9 of 17 epochs, and CAMARA has no data. Between posts, `source list` shows no cause. | It is a new source each time, and serves everywhere. |
| One of two unnamed runs closes, and the other takes its phones | `false` at 0.9999 to the end, over two minutes | Runs that began together are neighbours. |
| A shuffled recording, cut with `--from` and `--to` | Never complete. Sorted by phone, its last epoch is not. | New at a515d520: unwanted rows among wanted ones count as refused. |

## Are the new tests as strict?

Not in all. The flag is checked more strictly than the old number was, and most old scenarios have a successor. These were looser or gone.

| Test | What changed |
|---|---|
| `FaultSimulationTest` | It held coverage to 1 through 1,500 faults within the budget. Its sources are never complete, so it now only rules out three causes. The 300 seeds above show that the promise holds. |
| `RandomFeedsTest` | 60 seeds for 200. It no longer fails a needless `null`, or a sound town that is not complete. |
| `CoverageCloakTest` | No successor for blocks with different losses, a loss that rises across a crowd, half of a thin district, a crowd in a tile's corner, or more tiles than can be listed. `PatchCoverTest` makes its own patches, with a deviation of 15 where the proxies' is 26. |
| `CoverageTest` | No successor for the two cases of a JSON client during a split or restart. |
| `LastMemoryTest`, `RefusedReportsCoverageTest` | None for a feed that dies across an upgrade, or for epochs that have only late reports. |
| `UnseenLossesTest` | It plays 4 of the 13 exceptions. |
| `CompletenessCheck` | A short count passed with `complete: null` after a fault. Mended in e0352cd2. |
| `SourceModel` | It is never sure that `refused`, `delayed`, `lost`, `carry-too-short`, `unplaced` or `min-phones` fails. Only their author's tests hold those rules to the epoch. |
| `PromisesIT` | The dead feed's run no longer rules out a `null`. The whole service area can have a number in one case only, which has no shedding and no lost table. Since e0352cd2, that case and the overload's must demand some number. |
| `OverloadIT` | It checks the admitted share as closely as it did coverage, but a partner's coverage is now `null` there. |
| `RealInputsIT` | As strict: a source's first epoch must be `false`. |

Four of the lost shapes were put through `PatchCover` again, with exact sums and the proxies' noise: one placement each, 200 areas of 8,000 phones, and 12 draws. None read `true` while short.

| Shape | Answers with a number, of 2,400 | Off by over 0.05 | Worst |
|---|---|---|---|
| Blocks with different losses | 511 | 0 | 0.026 |
| Half of a thin district | 2,400 | 0 | 0.027 |
| A crowd in a tile's corner | 696 | 0 | 0.004 |
| A loss that rises from west to east across one crowd | 2,313 | **404** | 0.175 |

The last breaks the promise of 19 in 20. Release 0.4.0's test allowed it under 1% that were off by 0.02.

## Repeated on `1e79a74b`

The replays with a town's times 400 days off, the shuffled file that is cut by `--from` and `--to`, and the phones that switch off and come back were run again. None read short and `true`, and the last two were complete after their first carry.

## What was restored

The rule's author made these changes, and no second model has checked them.

| Test | Now |
|---|---|
| `RandomFeedsTest` | 200 seeds. It fails a sound town that is not complete, and a short count with no coverage, but not around restarts of the proxies, stray sources or copies. It found [three faults](named-sources.md#rules-that-changed). |
| `CoverageCloakTest`'s shapes | `LossShapesTest` sends them through real proxies. It holds every number to 0.05, where the old test had 0.02, and demands fewer numbers at a loss's edge. |
| `FaultSimulationTest` | Its 1,500 runs allow no broken rule but those of new and random phones. The case with complete sources has 1,500 seeds, for 300. |
| `OverloadIT` | A new case holds a partner's coverage of the whole service area to 0.02 under shedding. |
