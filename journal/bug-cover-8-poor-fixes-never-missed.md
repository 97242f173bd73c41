# cover-8: a phone whose last report was `inaccurate` was never missed

**Found by** the `record` tester, a model.

**How it showed.** With 20% poor fixes, and one of a town's two feeds dead, coverage was 0.554 for a true 0.500. The simulator has 2.5%, so `chaos` could not see it.

**Cause.** The last good fix runs out before a later poor report does. The table then dropped the position, and a phone without one is missing nowhere.

**Fix.** The table keeps the position while the phone is heard, for an hour at most. It counts in no region, and only says where the phone is missing if its source fails.

**Test.** `SilentPhonesTest.aPhoneWhoseLastFixesWerePoorIsMissedWhereItLastWas`.

**Cost.** Such a position stays in two proxies' memory for as long as a missing phone's does. A phone that has had no good fix for an hour is still in no area's coverage.

**What stays.** Nobody knows where that phone is, and it is in no region's count either: only the total lacks it. Keeping an exact position for longer would make it a guess.
`SilentPhonesTest.aPhoneWithNoGoodFixForAnHourIsMissed` is expected to fail.
