# A second review of the last sender's rule

I am a model that wrote neither [the rule](last-sender.md) nor [its first review](review-of-the-last-senders-rule.md). I gave the tests the demands of release 0.6.0 again, and tried for an hour to make a short count read `true`.
I then wrote the fixes of cover-90 and of the sender that never filled, so those two have had no independent check.

## Do the promises say less?

**Yes, in five points, so I can't confirm that they promise no less.** P3's sentence on short counts is 0.6.0's again, word for word, and so is its number for an area inside an even loss.

| Less than in 0.6.0 | Why |
|---|---|
| A fault that keeps out no more phones than usually switch off is a new unseen loss. 0.6.0 listed it only under a long carry. | The design's line 5. The checker makes no such allowance, but its loads have no steady turnover. |
| A killed run's successor that lacks up to 2%, and 2% a minute, is `true` at once. Beside other feeds, 0.6.0 said `null` for five minutes first, and demanded all the towns. | Line 7. A town that has shrunk now shows, unless the feed was away for five minutes or the tables were lost. |
| Phones that switch off as a feed is replaced can cost `true` though the feed names its part, or is its source's only one. If it was killed, that lasts until `source retire`. | The price of seeing what such a successor lacks. 0.6.0 let it lack any number. |
| There is no `coverage` after lost tables or under `min-phones`, and such a source affects every area unless it has declared one. | Lines 9 and 10: there is no census. |
| A loss shows from 160 phones. 0.6.0 also promised 100 of a source. | [cover-91](bug-cover-91-a-small-town-that-lags.md) was such a loss, and has since been fixed. |

The upgrade's `null`, and what it can hide, are new too. "Losses that nobody can see" no longer has an only feed's return with any number of phones, and under a long carry a successor may lack 4%, and not 5%.

## The tests

| The first review's finding | Now |
|---|---|
| `SmallSignsTest`'s 100 idle phones, `YoungFeedsTest`'s trial of 120, `ExpectedFeedsTest`'s deploys | Restored. They failed, and the rule was mended. |
| `LossShapesTest` | Restored. At first an even loss gave 0 of 200 squares a number, and now all. Its six rising losses share their one miss. It also holds 200 rectangles of whole tiles to 0.02. After lost tables it demands no number. |
| `SwitchedOffPhonesTest`, twice | Restored, and marked as [cover-71](bug-cover-71-needless-doubts.md) |
| The numbers of `BadRowsTest`, `RunsTest`, `OldLossesTest`, `ShedBadRowsTest` and `LostReportsTest` | Restored, and marked as [cover-72](bug-cover-72-losses-with-no-coverage.md) where they still fail. What holds today has tests with no mark. |
| `BadRowsTest`'s west, whose source failed no rule | It may fail `refused` and no other, since `source list` now names the source of a short town. The west must stay `true`, as before. |
| `RandomFeedsTest`'s two excuses, and `RandomLivesTest`'s seeds | **Still looser** in the seeds, which are cover-67, and after lost tables, where there is no `coverage` until a source has been sound for a carry. Churn under a lag has since been restored. |
| Those whose reason the design gives | Left as they are: declared areas, lost tables, evicted surges, mirrors, Kafka's gaps, the upgrade and `StaleCensusTest`. Each old demand needs a census, or a `false` with nobody out. |
| The checker's excuse of a carry for one epoch of late rows | Since restored: only that epoch is excused, and later ones by phones that have run out. |

JUnit Pioneer ignores `@ExpectedToFail` on a parameterized test, which then simply fails. cover-67's test was one.

## On real processes

Each case ran once or twice, with 3 proxies, epochs of 10 s and the default holdback. Phones reported every 15 s under a carry of 30 s, or every minute under one of 6 minutes. The cases shared clusters, each as a source with a declared area.
My first 18 cases proved little for that reason: one source's emptied town made the judge wait for every source's replaced runs. That is mended, and the successors' cases ran again, but for the long carry's.

| A short count read `true` | In 0.6.0 | Now |
|---|---|---|
| A feed died during the upgrade, in five ways | | Fixed: [cover-90](bug-cover-90-a-feed-that-dies-in-the-upgrade.md). In a second run none did, and 30 closed answers kept their bytes. |
| Over JSON, a town's latitude and longitude were swapped | The same | Fixed |
| A town of 1,500 lagged, with an eighth out: 17 of 42 epochs | 2 of 18 | Only in its first five epochs. A town of 700 always does: cover-91. |
| A part kept only 3% of its phones, a tenth of its source | The same | An unseen loss |
| After 345 s away, a successor lacked 60% of a town | Its manual allows it | An unseen loss |
| A run closed for a successor that lacked a third of a town: `null` for five minutes first | Its manual allows it | An unseen loss |
| The proxies and a source's only feed restarted together, and it came back without a town of 4% | Its manual allows it | An unseen loss. The ledger's fullest tiles could show it. |

No short count read `true` in these:

- **CSV:** a successor lacks a small town, a tenth of all, or a tenth or 40% of a town while another grows; two deploys in a row lose a town; a feed dies beside a deploy, or is stopped for 45 s; a town's rows are late or early.
- **JSON:** a part dies; two parts become one that lacks a town; a town moves to a part that then dies; a town's position is 0,0.
- **Kafka,** with a real broker: a partition stops, with keys or none; an open transaction; a member is killed, alone or of two; a topic is made anew without a town.
- **Recordings:** a part ends early, starts late or has a hole; the next file lacks a town; a town is swapped.
- **A long carry:** nine of those faults. A successor that lacks a tenth is `false`.
- **Shedding** of over half, and **a restart of all proxies,** during which feeds die, or return.

Healthy deploys of CSV feeds and of a keyless topic stayed `true`. Beside several dead towns, healthy ones read `false` in up to 3 of 14 epochs, before cover-67's last fix. I did not run that again.

`OverloadIT` found a sender that never filled. Its only rows were stamped a second ahead, so they were declared in one epoch and tallied in the next, and a new source that was shed got a `coverage`. That is fixed.

## The planted bugs

Two of those in the judge were missed until their runs were changed. `P3-ignore-max-delay` needs a carry of 30 s, since under 12 s its phones run out first. `P5-state-a-patchs-phones` needs 80,000 phones, since fewer patches are listed now.
