# cover-37: a dead feed is taken for a replaced one

**Found by** model testers, on real clusters of release 0.5.0.

**How it showed.** Feeds shared a source and named no part. When one died, its town of 10,000 read 0 and `complete: true`, if it died late in an epoch, or if a neighbour later restarted or paused.
A feed of 3,000 phones that was followed by one of 30 also read `true`.

**Cause.** `Successions` paired each stopped run with a newer one by their start times, and then watched for one carry. The watch could end an epoch early, and a second pairing overwrote the first.
A run that started after another had stopped was never checked.

**Fix.** Nothing is paired. `StoppedParts` keeps a stopped run until `PhoneBalance` shows that the source has its phones. If it does not, the ledger keeps how many are lacking.
That number changes only in the carry after some feed starts or stops, so a morning's growth never pays it off. One fact is assumed: a source that has one run at a time is one feed.
For that case, and for losses before the feed, `Fall` makes `complete` and `coverage` `null` while a source has 15% fewer phones than usual.

**Designs that lost,** by reasoning unless a test is named:
- Drop a run that closes cleanly, and keep one that dies. A neighbour can close cleanly, and a deploy can kill.
- Expect as many runs as there once were. A neighbour's overlapping deploy then fills the dead feed's place.
- Compare the totals alone. `ExpectedFeedsTest` has a town that starts as another dies, which read `true` for an epoch until the phones that run out were counted too. Tiles that empty are checked for the same reason.
- Keep each phone's run in the tables. That would be exact, but changes the hottest code.
- Measure a fall from the peak of 15 minutes. Every surge then ends in doubt, and a fall of 99% reads `true` after 15 minutes.
- Go by the share alone. `FaultSimulationTest` found a source of about 30 phones that fell by chance, so a fall must also pass four deviations.
- Call 10% a fall. `chaos` switches off a tenth of its phones at once, and P3 promises `true` for that.

**Tests.** `ExpectedFeedsTest`, `EvidenceTest` and `RandomLivesTest`. The last found two older mistakes, which are fixed too, and have cases in `SmallSignsTest`.
A feed that died again before its phones were back read `true` at 75%, since phones that are out can't run out. And a hole just after a deploy was excused by the run that had already ended.

**Cost.**
- A real mass switch-off reads `null`: for about 6 minutes if a quarter go, and 27 if half do. These follow from the rule.
- One of several unnamed feeds that returns with far fewer phones stays expected until the source is retired. Naming the parts avoids that.
- Cluster version 6 adds `Marks.usual` and the rule `FALLEN` to the ledger, and a state to manifests. Before `upgrade finish` no fall is judged.

[cover-43](bug-cover-43-small-losses-read-complete.md) and [cover-56](bug-cover-56-losses-that-the-promises-do-not-excuse.md) have what this fix left.

## What a second tester found

The fix caused four bugs. One is [cover-53](bug-cover-53-a-quiet-partition-excuses-a-dead-one.md). The others read `false` with every phone counted.

| Case | Cause | State |
|---|---|---|
| A single feed's input is held for 15 s, 40 s after a deploy | The balance was struck in an epoch in which the live run was overdue, and never again | Fixed: it is struck only after some run has been sending. `ExpectedFeedsTest.aDeployEndsCompleteThoughTheNewRunIsHeldUp` failed before. |
| An unnamed feed's phones move to another, and then it returns | `PhoneBalance` owes those phones twice | Fixed under cover-48 |
| A Kafka group has members of 0.5.0 after `upgrade finish` | Its partitions are expected both with and without the name of their log | Fixed under cover-48 |

That tester also found two checks looser than they need be, which are not mended: `assertCompleteUntilFallen` does not say when `fallen` may begin, and `AnswerCheck` allows an open range whenever `coverage` is `null`.

## The promise of 99%

The fix also forgot a stopped run once others had 85% of its phones, where 0.5.0 demanded 99% of the source's. That limit is back, unless a run began after the stop, which 0.5.0 never checked.
`ExpectedFeedsTest.aNewRunThatLacksSomePercentOfThePhonesReplacesNone` failed before. [cover-48](bug-cover-48-healthy-feeds-read-incomplete.md) has the cost.
