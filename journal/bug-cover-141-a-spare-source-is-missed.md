# cover-141: a source that closes is missed though another has all its phones

**Found** by a new tester, which is a model, in [cover-135's fix](bug-cover-135-phones-that-walk-out-pass-for-a-handover.md). Two sources carried the same 10,000 phones, and one closed cleanly.
All were still counted, but every answer was `false` until `source retire`. 0.7.0 read `true`.

**Cause.** Phones that go on through an older source no longer show that their sender was replaced, since they may have walked out of its ground.

**Open.** The fix stays, since the bug that it ends is worse: a station that read 0 of 8,300, as complete. The judge has no fact that tells the two apart. These were reasoned, and not built:

| Idea | The short count that it would pass |
|---|---|
| The service area's total has not fallen | A station in a city that grows by as many phones; any station under a long carry |
| The dead sender's tiles have their numbers | A station inside a city's tile, under a long carry |
| None of its phones ran out before it came through the other | A station where phones stay for less than a carry |

The tables could count the phones that change their sender *without moving*. That would also settle what is left of cover-135. It needs a new count in every scan.

**Test.** `TwoPathsTest.oneMayClose`, marked.
