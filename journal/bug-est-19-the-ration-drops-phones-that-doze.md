# est-19: a named place dropped phones that had dozed six times

**Fixed, up to [a limit](../docs/reference/limits.md#estimates).** **Found by** the `t-clients` tester, a model.

**How it showed.** 1,000 people sat in a place, and each phone was silent for three minutes, six times. Then all reported again, and the place read `null` with a `max` of 151, at a coverage of 1, for hours.

**Cause.** A silence of over four carries ended the visit, and each return spent one of the phone's six entries. With none left it was not present.

**The first attempt.** The more entries a phone had spent, the longer its visit outlasted silence: 4, 12, 28 and 60 minutes more from the third on. That kept the dozing crowd, and showed an observer no more entries and exits.
But the `v-est` tester, a model, then had such a crowd leave. The empty place read 986 (929 to 1,054) half an hour later, with a `min` of 920, even while the phones reported from outside the service area.
Phones that are heard could be told apart, but not one that dozes from one that has switched off. So the fix published a guess, as a bound, and it was undone.

**Fix.** A phone that falls silent in a place with no entry left is present in its next stay there, and in the ladder, but makes no visit. So it is present only while it is heard, as any other.
Each such return needs a silence inside the place, in which the phone also leaves its cell's counts. Where the numbers then contradict a window's `max`, that is raised.

**Other options that lost.** Giving the entry back after a silence, as after shedding, would keep every bound. But `visits` would rise by hundreds a day for one phone, and show a lone night guard to anybody.
Keeping a phone with no entry left until it has one would count a crowd that left in silence for up to four hours.

**Cost.** An observer who knows every other visit is sure more often of 8 hours in nested places by a phone that dozes. From place counts alone, in 128 trials:

| The phone has no position for | Before | After |
|---|---|---|
| 2.5 of every 10 minutes | 14% | 35% |
| 13 of every 15 | 16% | 31% |
| None, but walks in and out 60 times | 51% | 52% |

The privacy study now has the first case, with other visitors, and gives 27%.

**What is left.** Both parts are what the ration is for: a number that followed them would show one phone's comings and goings without limit.
- A phone that walks in a seventh time is left out until it has an entry, or has been silent there. `VisitsTest.aPhoneThatComesInASeventhTimeIsPresent` is expected to fail.
- Only a ladder counts the different phones that wake with no visit. If they wake in turn, a window's visitors are short after its last ladder, and its `max` can be too. `PlaceVisitorsTest.crowdsThatWakeInTurnWithNoVisitAreAllVisitors` is expected to fail.
  The gateway can't widen the range for just that case. If one crowd wakes as another falls asleep, `present` and `visits` are those of one crowd that stayed.

**Tests.** `VisitsTest.aPhoneThatDozesIsPresentWheneverItReports`, `wakingWithNoEntryLeftIsNoVisitButIsInTheLadder` and `onlyASilenceInThePlaceLetsAPhoneWithNoEntryLeftBePresent`, and `PlaceVisitorsTest.aCrowdThatWakesWithNoVisitIsWithinTheBounds`.
`aPhoneOnItsLastEntryOutlastsNoMoreSilenceThanAnother` fails with the first attempt.

## Stating whom the ration leaves out

The ration stays, but its answers are no longer sure of themselves. The proxies [state two held-back counts](stated-facts.md): the phones that have been refused a visit, and all that have none left.
A phone stays in each until it has a visit again, wherever it goes, so neither follows its comings and goings. The first is added to `max` and `high` of every number. The second is added to those of the visitors after a window's last ladder.

`crowdsThatWakeInTurnWithNoVisitAreAllVisitors` now passes. `aPhoneThatComesInASeventhTimeIsPresent` asked for what the ration forbids. It gave way to `aPhoneWithNoVisitLeftIsStatedWhereverItIsUntilItHasOne` and `aCrowdThatWalksInASeventhTimeIsWithinTheBounds`.

**The limit.** Storage gets the same whether a refused crowd comes again or stays away, so `value` lacks it. Under about 90 such phones are blank, and taken for none.

## Checked as a limit

Where the refused phones are is a limit. That a blank adds nothing to `max` or the range is a bug, since the answer is then sure of what it does not know.
In [the check](checking-the-limits.md), 300 staff and 60 refused phones read 298 (272 to 330). With 80 they read 298 (272 to 370). Adding a blank's top would hold them, at the price of wider ranges everywhere. That was not built, since it would raise every `high` and `max` of every named place, though few have any refused phone.
`PlaceVisitorsTest.aFewPhonesWithNoVisitLeftAreWithinTheBounds` is expected to fail.

## A few that are never blank

**Fixed.** The proxies add the refused phones to a number that storage has anyway, the higher of the stored `present` and `visits`, and hold the sum back again (`with_uncounted`).
The sum is k or more, or blank. A reader takes the stored number off, and has the refused to within a deviation of 12, however few they are. `max` now always has the top of that, and of `spent`, blank or not.

| Option | For a place of 300 with nobody refused, by arithmetic |
|---|---|
| Always add a blank's top | `high` 98 and `max` 151 higher |
| Hold back the exact present and refused together | As narrow, but a second reading of every stay |
| **Add them to a stored number** | `high` about 8 and `max` about 66 higher |

The first try added them to `present` alone. I changed that because small stayers' ranges were 65% wide, but the guess was wrong: they stayed at 65%. Much of that width is the blank `spent` after a window's last ladder.

**Cost.** With the other changes of [est-7](bug-est-7-ranges-that-miss.md#stating-the-edge), the landmarks' range for 150 to 499 stayers is 43 to 71% wide, where other seeds gave 29 to 41%. A wholly blank place's `max` is 302, not 151.
An observer no longer needs phones of its own to read this note. `NotesStudy` already gave it those.
