# est-19: a named place dropped phones that had dozed six times

**Partly fixed.** **Found by** the `t-clients` tester, a model.

**How it showed.** 1,000 people sat in a place, and each phone was silent for three minutes, six times. Then all reported again, and the place read `null` with a `max` of 151, at a coverage of 1, for hours.

**Cause.** A silence of over four carries ended the visit, and each return spent one of the phone's six entries. With none left it was not present.

**Fix.** The more entries a phone has spent, the longer its visit outlasts silence: 4, 12, 28 and 60 minutes more from the third on (`VisitCounter.patience`). A phone that is heard elsewhere still leaves at once.
An observer gets no more entries and exits than before.

**Tests.** `VisitsTest.aPhoneThatDozesIsPresentWheneverItReports` and `aPhoneOnItsLastEntryLeavesAfterAnHourMoreOfSilence`.

**Options that lost.** Giving the entry back after a silence, as after shedding, would show an observer such a phone coming and going without limit, which the ration is there to prevent.
Keeping a phone with no entry left until it has one would count a crowd that left in silence for up to four hours.

**What is left.** A phone that really leaves and comes back a seventh time is left out until it has an entry again, and the range does not allow for it. Counting it gives up the same limit.
`VisitsTest.aPhoneThatComesInASeventhTimeIsPresent` is expected to fail.

**Cost.** A phone that has come back often, and then switches off for good, is present for up to an hour too long.
