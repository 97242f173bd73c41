# cover-8: a phone whose last report was `inaccurate` was never missed

**Found by** the `record` tester, a model.

**How it showed.** With 20% poor fixes, and one of a town's two feeds dead, coverage was 0.554 for a true 0.500. The simulator has 2.5%, so `chaos` could not see it.

**Cause.** The last good fix runs out before a later poor report does. The table then dropped the position, and a phone without one is missing nowhere.

**Fix.** The table keeps the position while the phone is heard, for an hour at most. It counts in no region, and only says where the phone is missing if its source fails.

**Test.** `SilentPhonesTest.aPhoneWhoseLastFixesWerePoorIsMissedWhereItLastWas`.

**Cost.** Such a position stays in two proxies' memory for as long as a missing phone's does.

## With no position at all

A phone that has had no good fix for an hour, or ever, is counted in the total alone. When its feed died the total fell, at a coverage of 1. The counted ones were left out too, so a loss of half read 0.33.

**Fix.** The table remembers such a phone like any other. Manifests of version 4 list these phones as one more district, which only the whole service area holds. The missing have a holdback of their own. The counted are the stored total less the other districts'.

**Tests.** `SilentPhonesTest.aPhoneWithNoGoodFixForAnHourIsMissed`, which was expected to fail before, and three cases of `PlaceOfLossTest`.

**Cost.** Such a phone's hash stays in two proxies' memory for up to an hour of its source's failure.

**What stays, and can't be fixed.** A smaller area's coverage is that of the phones with a position, which are those that its `min` bounds. The proxies get the same reports wherever the others are, so any share of them would be a guess.
`null` for every area would let one feed with 160 such phones take every estimate in a country, though no region lost a phone. `PlaceOfLossTest.phonesWithNoPositionAreMissingFromTheirTown` is expected to fail.

**Closed by [named sources](named-sources.md).** A row with a poor fix carries a rough position. Its phone is missing from that tile while it has no good one, and also when its feed dies (`PlaceOfLossTest`). The tests named above this paragraph went with the old design.
