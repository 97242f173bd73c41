# cover-48: healthy feeds read incomplete

**Found by** model testers, on real clusters.

**An overlapping deploy: fixed.** A source stayed `false` for good if 3% of its phones switched off meanwhile, or the new run was restarted.
The guess of a successor caused both, and [cover-37](bug-cover-37-a-dead-feed-is-taken-for-replaced.md) replaced it. `ExpectedFeedsTest` has them.
Phones that had stopped reporting before the old run did, and a steady fall, are taken from what the new run must bring (`Trend`).

**Over 1% switch off during the deploy: fixed.** The old run was expected for good. A new run that lacks those phones gives the same input, as `UnseenLossesTest` shows.
So if the old run closed, as many feeds run as before, and no town has emptied, `complete` is `null` for five minutes. An independent reviewer, a model, proposed that.
`SuccessorsTest.phonesThatSwitchOffDuringADeployLeaveADoubtThatEnds` failed before. After a kill it is `false` until the source has as many phones again.
The cost is that a deploy which really lacks up to 15% reads `null` and then `true`, where it read `false` with a coverage.
Counting the feeds for each stopped run alone lost: a neighbour's deploy then stood in for a closed feed, in `aNeighbourOnTheSameGroundThatClosesIsNoDeploy`.

**A new source's first report: fixed.** In an epoch's grace, it was tallied an epoch before it was declared, and one such row made everywhere incomplete.
Beside a larger source, such rows now count only once the holdback shows them. `SmallSignsTest` has it.

**A failover and return: fixed.** A stopped run now owes no more phones than the tables still miss. `OldLossesTest.aFeedThatFailsOverAndReturnsEndsComplete` failed before.
That needs tables which have followed the loss, so not an hour later, or under a carry of over five minutes.

**A Kafka group of two releases: fixed.** A partition is not expected under one of its two names while a member holds it under the other. `PartitionsTest.aGroupMayHaveMembersOfTwoReleases` failed before.

**Ended opt-outs: fixed.** Those phones counted as having been silent, which is `carry-too-short`. New phones are now excused if about as many fewer rows are left out than a carry before.
`SmallSignsTest.phonesThatEndTheirOptOutsDoNotMakeTheCarryTooShort` had passed only because it never ended them: `Feed.optOut` adds to the list.
Phones that opt out during a hole still count as lost in it, as those that switch off do. **That is open:** `SmallSignsTest.norDoThoseThatOptOutCountAsLostInAHole` is expected to fail.
No fix was tried. The proxies know how many rows are left out, but not of how many phones, or when those run out.

## What the fixes broke

A model tester found the first three. Each is mended.

| Case | Mended by |
|---|---|
| A dead feed's missed batches, or its thinning rows, passed for phones that were switching off: 10,600 of 12,000 read `true` | The trend ends at the epoch nearest to its last row, and excuses 15% of its phones at most |
| A new town's rows lowered the share that is left out, and passed for ended opt-outs | Their number must fall too |
| Phones that left the area or changed source after a deploy were owed | Only phones that ran out are |
| On a simulated day, one deploy on a falling count left a small source `false` for 7,329 of 8,641 epochs | The steady fall is a mean, rounded up. The next deploy no longer measures from a baseline that is hours old. |

That day has 2,000 phones that fall to 600 in two hours and come back, with a deploy about every half hour.

## `carry-too-short` on a simulated day

Another simulated day was squeezed into four hours, and 229 of its 1,441 epochs read `carry-too-short`. They lie 22 to 61 minutes after its quietest moment.
In so short a night, phones that switch off are back within the hour, and up to 12% were out between two reports. That is the same input as phones that report too seldom, so it is no bug.
The four hours around the quietest moment of a day at its true pace, with no sudden dips, read `true` in all 1,500 epochs.
