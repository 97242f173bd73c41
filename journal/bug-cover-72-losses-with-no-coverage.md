# cover-72: some losses have no `coverage`, where release 0.6.0 gave one

**Found by** giving the scenario tests the demands of 0.6.0 again. [The review](review-of-the-last-senders-rule.md) had listed them as loosened. `complete` is rightly `false` in each, and no number is wrong.

| Loss | No number | Marked test |
|---|---|---|
| Rows with no phone | In their first epochs, in some later ones, and in all while phones come and go | `BadRowsTest.andTheyHaveACoverage`, `evenIfTheRowsHaveNoPhone` |
| Rows with no position | **Fixed** by [keeping their phones](bug-cover-125-what-is-left-of-an-invalid-row.md) | `BadRowsTest.evenIfTheRowsHaveNoPosition`, no longer marked |
| All rows are late for over five minutes, while phones come and go | Once more have switched off than are excused | `RunsTest.andThenTheirCoverageIsZero` |
| A feed is dead, and its town's phones leave for another source | From 4% of them, since as many may have entered | `OldLossesTest.andItsCoverageCountsThem` |
| Some rows are refused while others are shed | Throughout | `ShedBadRowsTest.butOnlyAsFarAsTheyWouldHaveBeenTaken` |
| Two proxies lose their tables, with no carry | In that epoch | `LostReportsTest.norTheCoverageOfItsOwn` |

**Cause.** 0.6.0 divided the count by the source's last complete one. [The last sender's rule](last-sender.md) counts the missing phones themselves, and gives no number where it can't tell whose rows were lost.

## A short lag amid turnover: fixed

Marked phones on top of a source's usual number may be old copies, so over 2% of them withhold the number. But the 2% were of the phones that were *not* marked, which are none when all rows are late.
They are now of all its phones. An excess also counts only from 6% of the lost ones, since it can put a coverage off by a quarter of that at most. `RandomFeedsTest` no longer excuses such epochs.

## The fault run's: fixed

This run had no `coverage` in a large polygon, for the last two epochs in which the tables refilled after an overload.
Three tiles lacked 43% where their neighbours lacked 41.6%, which is over three deviations in tiles of 20,000. Any tile that stood out was said to have a loss of which nobody knows the spread, so no area that cut it had a number.
It now has the spread that it would if all its excess were in one place: here 0.09, and not 1. `LocalSurgeTest.anAreaHasACoverageThoughItCutsATileWhoseSurgeWasALittleLarger` holds that.

```sh
./throng chaos --seed 9105 --phones 200000 --epoch 4s --duration 130s --carry 40s --scenario rush \
  --faults site,kills-in-turn,overload,quick-succession,slow,slow-link
```
