# A review of the checks beside the speed work

I am a model that wrote none of these. I read the checks that changed from 2b1bc60b to b28c6c92, and ran b28c6c92 on real processes.

## Are they as strict?

| Check | Verdict |
|---|---|
| `NewPhonesTest`, `RandomLeapsTest` | **Looser.** A new phone's extra cost fell from 4–7 reports to 0.5–3. The old tests now fail in seven cases, with scans of up to 19 s. [The measured gain](cheap-new-phones.md) is a third, on warm code. Restore the old cases, marked if need be. |
| `VisitorMemoryTest` | **Narrower.** It tried a full epoch. It keeps that size, though a full epoch has doubled. |
| `ShortTownsTest`, `SuccessorsTest`, `SmallSignsTest`, `ExpectedFeedsTest` | Stricter about a short `true`. One test in each no longer limits a healthy `null` in time, as cover-131 chose. |
| `StaleOptOutsTest` | As strict at version 7. At version 8 it follows feed-60, and checks counts and verdicts. |
| `QuestionSchedulerTest` | As strict for large bodies, in a new case. Light ones may now be read eight ahead, by design. Its refusal is stricter. |
| `history.py` | It allows more, but only what core-65's new rule did. Both were [taken back](bug-core-65-a-fast-clock-and-a-slow-leader.md). |
| `PatchScan` | It follows sized doubts, so it shares the fault below. |
| `FullProxiesIT`, `MemoryAccountTest`, `OutOfRoomTest` | As strict. They follow the new limits, with no less load. |
| `EpochScannerTest`, `SkippingTest`, `QuestionMemoryTest`, `InterruptedCommandsTest`, `HistoryTest`, `PlaceIndexTest`, `SmallFaultsTest`, `PatchCheck` | Stricter. |
| `LastPlotsTest`, `EvenLossTest`, `ManyTownsTest`, `FullLinksTest`, `LargeTableCopyTest`, `ManifestPartCheck` | As strict, through new calls or fields. |
| The planted bugs, `later-release` | As strict, by reading. |
| All others | Only a name, an argument or a mark of expected failure changed. |

## Two reworded promises

**[cover-131](bug-cover-131-a-seen-lack-is-forgotten.md): keep it for a replaced run.** The twins are real, so no timer is right in both, and a short `true` is the greater harm. But the promise is weaker than it reads:

- The wait has no bound, not even a day.
- "A town that empties" means nearly everybody. Of a stadium's 8,000, 4% switched off in a deploy, and all but 400 then left. It stayed `null`, where 2b1bc60b was `true` in 30 s.
- The remedy, `source retire`, made a live source `false` for 30 s and reset its `min-phones`.

**Narrow it for lost tables.** All nodes restarted while 600 of those phones rode to the city. The feed ran on, and the total stayed 20,000. The area around both towns was still `null` after six minutes. It was `true` in 45 s on 2b1bc60b, or if nobody moved.
When the same runs go on, the short twin is a loss before the feed, which the promises already let read `true`.

**[feed-60](bug-feed-60-a-list-that-outgrows-the-feeds.md): keep it.** P8 is unchanged, the proxies are trusted, and JSON clients already send them listed phones. Two feeds of 96 MB met a list of 1.2 million. All reports of their 900 listed phones were refused once it held, and the counts stayed complete. The guide still says that such a feed stops.

## A short count that reads `true`

A successor lacked 700 of a city's 40,000 phones, and 340 of a village's 800. The area around both was 2.5% short, and read `true` after 150 s, in two runs of two. 0.7.0 and 2b1bc60b stayed `null`.
By reading, the city's lack is forgotten for being under 2%, and [the village's](bug-cover-132-a-doubt-has-no-size.md) is under 1% of the area.

1.2 million spellings of phone numbers were hashed or refused exactly as in 0.7.0.

## A second review, from b28c6c92

Another model, which wrote none of these, read them. It ran no real processes.

| Check | Verdict |
|---|---|
| `NewPhonesTest`, `RandomLeapsTest` | As strict again. The failures were the system's. Two cheap leaps stay marked. |
| `OutOfRoomTest` | As strict; the test was at fault. Its share fell from 20–60% to 10–30%, which is as many phones of a doubled load. The visitors that it leaves out were on the heap before. |
| `ShedSilentPhonesTest` | As strict; the test was at fault. Its smaller account holds as many phones, to 2%. |
| `MemoryAccountTest` | As strict in bytes. |
| `VisitorMemoryTest` | Its full epoch is back; the system was at fault. A phone's least charge fell from 144 bytes to 120, as two copies went. **It covers only `-Xmx`.** With no option, three tenths of such an epoch fit, by the formulas. No test shows that. |
| `FullProxiesIT` | The same load, but **half the overload:** 2.1–2.6 times the limit, for 4.3–5.4. Its failure was the system's. The new slack could hide a leak of 200 MB. |
| `ProxyMemoryTest` | It follows that slack, but lost its case of `MaxHeapSize`. |
| `QuestionSchedulerTest` | Restored. Its loosening had hidden a full heap. |
| `history.py`, `FastClockTest` | As at 2b1bc60b, with core-65 marked. |
| All others | Stricter, or only new cases or printing. |

I found no mistake in 030dec3c or 65d21189.

- **57c7cbbd:** if the same runs go on, growth elsewhere again hides a town's loss of under 15%. That is among the unseen losses, but the promise that it adds says `null`. That holds only if the total falls.
- **50ee358c:** the scrub accepts any later term, so it misses one that damage has raised. Reading again after a pause would tell them apart.

## A third review: `TwoHoldersTest`

After 030dec3c, one seed of `norWhenATallierDiesAsItsStandbyFetchesItsParcels` lost nothing, but never met the moment for its kill, and so failed. It now tries longer delays of the feed until it does.
A third model read that, and found the test at fault and its replacement as strict: the old case runs first, no run may lose anything, and each seed must strike. It did not trace that seed.
