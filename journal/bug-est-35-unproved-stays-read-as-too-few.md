# est-35: a place whose stays have yet to be proved reads as one with too few

**Fixed.** **Found by** the `t-clients` tester, a model.

**How it showed.** 3,000 sat in a place with a `min_stay` through a restart. Until it had passed again, the map and `throng count` said that up to 151 were withheld for privacy.
And if 2,500 left in that time, a window from a minute after the restart had a peak of 534 (450 to 876).

**Cause.** The proxies' count of such a place is blank, and an answer has no field that tells "too few" from "not yet known". A window's range was widened only by the share of such epochs, which bounds no peak.

**Fix.** A window that starts in such an epoch has no estimate, if the place was counted shortly before (`UnprovedStaysTest.aWindowThatStartsAfterARestartCannotRuleOutACrowdThatLeft`). Nor has one that [ends in one](bug-est-32-a-gap-ends-no-stay.md).

**What is left.**
- The words. The estimate is `null`, but `max` and `withheld_at_most` are those of the stays that the proxies remember. `aFullPlaceIsNotSaidToHaveTooFewAfterARestart` is expected to fail.
  Nothing that a place stores bounds the others, and a `withheld_at_most` of 0 would be as wrong. A new field was not tried.
- A crowd that is gone before it is proved, in a window that goes on after it and starts before the fault, or after a long gap. `aCrowdMayComeBeforeARestartAndLeaveSoonAfter` is expected to fail.
  Giving no estimate there would take it from every day that has a restart, and from every replay that is asked about from its start.

**Cost.** More windows have no estimate after a restart.

## Stating the unproved stays

While a place is not settled, the proxies [state how many phones inside have yet to prove their stay](stated-facts.md), held back. That bounds what nothing stored had bounded.
The 3,000 now have a `max` and a `withheld_at_most` over 3,000, and the crowd that left is in the range of any window around it. Both tests pass, and windows around a restart have an estimate again.

**Cost.** After a fault anywhere, such a place's `high` also holds its passers-by. Epochs with no notes have no estimate in any window that holds an unsettled one.
