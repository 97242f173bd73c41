# cover-141: a source that closes is missed though another has all its phones

**Found** by a new tester, which is a model, in [cover-135's fix](bug-cover-135-phones-that-walk-out-pass-for-a-handover.md). Two sources carried the same 10,000 phones, and one closed cleanly.
All were still counted, but every answer was `false` until `source retire`. 0.7.0 read `true`.

**Cause.** Phones that go on through an older source no longer show that their sender was replaced, since they may have walked out of its ground.

**Open.** The fix stays, since the bug that it ends is worse: a station that read 0 of 8,300, as complete. Whether the phones stayed where they were could tell the two apart, and was not tried.

**Test.** `TwoPathsTest.oneMayClose`, marked.
