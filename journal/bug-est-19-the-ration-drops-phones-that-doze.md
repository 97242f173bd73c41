# est-19: a named place dropped phones that had dozed six times

**Open: a fix was tried and undone.** **Found by** the `t-clients` tester, a model.

**How it showed.** 1,000 people sat in a place, and each phone was silent for three minutes, six times. Then all reported again, and the place read `null` with a `max` of 151, at a coverage of 1, for hours.

**Cause.** A silence of over four carries ended the visit, and each return spent one of the phone's six entries. With none left it was not present.

**The attempt.** The more entries a phone had spent, the longer its visit outlasted silence: 4, 12, 28 and 60 minutes more from the third on. That kept the dozing crowd, and showed an observer no more entries and exits.
But the `v-est` tester, a model, then had such a crowd leave. The empty place read 986 (929 to 1,054) half an hour later, with a `min` of 920, even while the phones reported from outside the service area.
Phones that are heard could be told apart, but not one that dozes from one that has switched off. So the fix published a guess, as a bound, and it was undone.

**Other options that lost.** Giving the entry back after a silence, as after shedding, would show an observer such a phone coming and going without limit, which the ration is there to prevent.
Keeping a phone with no entry left until it has one would count a crowd that left in silence for up to four hours.

**Not tried.** Publishing the rationed phones as a number of their own, under a holdback, so that `max` and the range could hold them. It needs a new format and a privacy study.

**Tests.** `VisitsTest.aPhoneThatDozesIsPresentWheneverItReports` and `aPhoneThatComesInASeventhTimeIsPresent` are expected to fail. `aPhoneOnItsLastEntryOutlastsNoMoreSilenceThanAnother` fails with the attempt.
