# cover-25: An overload that ebbed slowly made the proxies forget a dead feed's phones

**Found by** the `record` tester, a model. With a feed dead, a crowd elsewhere took the admitted share to 0.70, and then thinned by half a percent an epoch. Coverage was never `null`, and drifted to 0.556 for a true 0.480.

**Cause.** [cover-10](bug-cover-10-an-overload-forgets-the-missing.md)'s fix takes the tables for forgetful when the share rises by over 0.02 within a carry. That suits live phones, which are back within a carry. A dead feed's never are, so smaller steps added up.

**Fix.** Any rise counts while a source has been silent for over a carry without closing, if it has 80 phones and 1% of all. Without that floor, a one-off JSON client would cost every later overload its estimates for an hour.

**Test.** `TownCoverageTest.norDoesOneThatEbbsSlowly` read 0.612 before the fix, over 0.02 too high.

**Cost.** With such a feed dead, an overload now makes coverage unknown as soon as its share wavers, and not only when it ends. The loss of a dead feed under that floor can still be understated. From reading, so can one in an overload of hours whose share never rises, as the chosen phones change.

**What is left,** by a tester's reading of the fix. None of it has a test. On real processes, the first script now gets `null`, and the tester's scripts for the first two cases below each failed in one run.
The second is a regression: `1793cd7` passed it.

- A rise of under 1% leaves the dead source within its slack. After a carry with no rise, its smaller number becomes the new one, so such steps still add up.
- A feed that crashes in an overload and restarts at once is dead for some epochs before it counts as replaced. A wavering share then marks it forgotten. If 1% of the phones have switched off meanwhile, coverage is unknown for the rest of the hour. The fix made this likelier. Leaving replaced sources out of the rule may mend it.
- One epoch that sheds 1.5% now costs every area its coverage for the rest of a dead source's hour, if that has 1% of the phones.

The fix stays, since a wrong number is worse than none.

**Closed by [named sources](named-sources.md).** The ledger remembers a source's phones as a number, which shedding can't erase. As shedding eases, the phones that were never shed tell how full the tables are (`ProxyFaultsTest.anOverloadDoesNotMakeADeadFeedsPhonesFewer`). The tests named above this paragraph went with the old design.
