# A review of the last changes for 0.7.0

I am a model that wrote none of these. I read the changes from commit 0030ddc3 to 9e865c76, and ran 86ad2289 on real processes. The code that judges `complete` has not changed since.

## Are the tests as strict as before?

One rule of the checker is looser, within the promise. I found no load that was made easier so that a test would pass.

| Change | Verdict |
|---|---|
| A checked run has the same load at any hour (db8d1484) | As strict. The seed is still 1, no other commit has another first tick, and no limit moved. CI now tries one load where it had tried a new one in each run, so others need `-Dseed`. |
| Its surge heals once its last report is sent | As strict. The fault lasts up to an epoch longer, but so did the surge's reports. |
| An area with phones in a spared district is not held to 0.02 (86ad2289) | **Looser.** Such an area is not inside an even loss, so the promise allows that. But it had joined those of which one in 20 may be off by any amount. At my request it is held to 0.05 in every epoch, with tests (24b344c5). |
| `MemoryIT` (69494133) | It demands the same statuses. [Its entry](bug-test-9-a-stall-turned-json-away.md) says that it still fails on starved cores. |
| `ManyTownsTest` | As strict. It demanded that no town be remembered once the phones were back. It now demands that no square be doubted then, and that none be remembered five minutes later, as the rule for trains needs. |
| `ShortTownsTest` | Stricter. Two marks are gone, and the stadium must be `true` in half the time. The surge's city is a third smaller, with the same surge and town, and must now be `true`. |
| `FlowSweepTest` | As strict. A ride and a stay are one and two minutes longer. Their old lengths lay on the edges of bins, where the dither makes either bin right. |
| `FlowAnswerTest` | Its estimates at places changed with their rule, and their ranges are much wider. The exact numbers are the same. |
| `SavedDataIT`, `DensityV1Test`, `FullLinksTest` | As strict, or stricter |
| `checker/record` | **Looser in two rules.** A `coverage` may be `null` for a minute after a surge, and after lost tables. The manual says both, but 0.6.0 promised a number after lost tables. Its checks of crowds and alerts are new, and were adjusted afterwards. |
| `checker/upgrade/live.py` | It retires a source if an exclusion emptied a town during the upgrade. The changelog gives that step, but the run does not show that `true` returns without it. |

## Awaited towns on real processes

Each cluster had 3 proxies, epochs of 10 s and the default holdback. Phones reported every 20 s under a carry of 30 s, unless a row says otherwise.
Each case was a source with a city and a town, fed through the library, and its successor connected before the old run ended. Up to six clusters shared three cores.
Each case ran once, for three to eight minutes. The script is not in the repository, but most finds have a test under [cover-94](bug-cover-94-what-awaited-towns-miss.md).

**Short counts**

| Case | It read | 0.6.0 |
|---|---|---|
| All proxies restart, 13% of a town of 8,000 never return, and 1,200 switch on in another | **`true`** | Not run |
| A killed run's successor lacks 7% of a whole source of 12,200. The carry is six minutes, and phones report every four. | **`true`** | `true` |
| Likewise, but 7% of a town that is a third of its source | `true`, as the promises allow | `true` |
| Likewise, but 30% of that town | `false` from the first run-outs | `true` |
| It lacks 40% of a town. Four fifths of the others leave for 40 s, and return. | `false`, and `true` from then on, as the promises allow | `true`, but for one epoch |
| It lacks 8% of a town, and the next killed run's successor 16% | `false`, then `null`, at each kill | Not run |
| A source pauses, and returns without 12% or all of a town. A surge may end in the pause. | `null` to the end | Not run |

**Healthy feeds,** whose phones switch off as a run is replaced

| Case | It read | 0.6.0 |
|---|---|---|
| 8% of a station of 3,000, as the run closes or is killed. The rest leave within 30 s. | **`false` to the end** | `true` |
| The same, but they leave after 70 s | `true` once they have | Not run |
| 60% of a town of 1,000, as the run closes. Or it is killed, and the town then empties. | **`false` to the end** | `true` |
| 20% of 9,000 in six tiles, in a kill. They then empty. | **`false` to the end** | `true` |
| 20% of an airport of 6,000, in a kill, as 1,200 switch on there | **`false` to the end** | Not run |
| 30% of 2,000, or 4% of a source's 8,000, in a kill. The town then empties. | `true` in the end | Not run |
| 1.5% of a town, in a kill, under the long carry | `true` | `true` |
| No phones: a source in another district, while others' surges end in a pause and they lack phones | **`null`** for at least 13 epochs. It was 9 in a run whose sources had declared no areas. | Not run |

A town of 420 that lost half and then emptied read `null`, `true` and `false` in its last three epochs. I did not trace that.

### Wrong guesses

- From the last row, I feared that a kill amid turnover, with a decline in another district, would make the whole service area `false`. Three runs in virtual time and one on real processes did not show that, though one had two `false` epochs, probably for its many new phones. With one paused source alone, the far one stayed `true`.
- I read that `Succession` holds a source to 4% under a long carry, and had that clause added to the promises. The run above breaks it. The clause stays, since 0.6.0 promised about as much, and the case is a known issue.
- I read that a thin surge's end hides a town in its square, and a marked test shows that. My own run read `null`, probably because the town was over 15% of its source.

## The two limits

**Both are true limits.** `UnseenLossesTest` compares the twins' reports, and they are equal.
But any phone that is dropped before its feed has a twin that switches off. So a twin shows only that no answer can be sure, and not that the answer must be `true`.

- A successor that lacks under a tenth of a town and under 1% of its source is `null`, and then `true`. That is no less than in 0.6.0, which allowed 1% of the source. It is less than the first rule of awaited towns, which stayed `false`.
- Under a long carry, 7% of a town whose phones report every four minutes is `true` throughout. 0.6.0 allowed 5% of the source, and read `true` for this case too. A `null` would have been possible, at the price of doubting a night's deploy.

## Do the promises say less than 0.6.0's?

**Yes.** All seven points of [the last review](review-of-towns-repair-and-sheets.md#do-the-promises-say-less-than-060s) stand, and the changelog now lists them. The first is narrower than it was.
The new exceptions, for a town that empties or gets a passing crowd, take nothing from 0.6.0, which awaited no town that was under 1% of its source. For a larger one, 0.6.0's manual said `false`, but the run above read `true`.

P3 now excuses a town of over four tiles that stays `false`. That is a bug's outline, and not a limit, so it is a known issue too.
Rule 6 of the manual is a summary, and leaves out the 1% of a source, which P3 has. A crowd that stays for over five minutes ends a wait for good, which the list of unseen losses covers only as "new phones in the same town".

## Other code, read and not run

| Change | Verdict |
|---|---|
| [The wait for tables](bug-core-61-an-epoch-waits-for-a-starved-standby.md) | No mistake found. A proxy has one table of a shard, so the inventories show every table that a rebuild could start from. The wait is dropped only if none has it and no silent proxy is in contact, and the rebuild gave up then too. |
| [Stalls and thin links](stalls-and-thin-links.md) | No mistake found |
| `Inflow` | A body is judged once, and then awaited. Seconds are rounded down, so a quick link is one of 8 to 17 Mbit/s. A body that arrives as a link turns thin sees few bytes, and is still refused. |
| [Flows' dither and correction](bug-est-74-short-visits-between-reports.md) | The stored tables keep their differential privacy. The dither depends on one phone's own leg, the ration ignores lengths, and the correction comes after the noise. But a place's estimate now uses a share from the counts, which is not covered, and the manual now says so. |

## Not tried

Kafka, JSON clients, named parts, shedding, recordings, an hour's carry, and a cluster of mixed releases. Nor did I run `PromisesIT` with other seeds, or study what `HiddenPhones` and the smaller losses that now show give storage.
The search on real processes took about 25 minutes, so more such cases are likely.
