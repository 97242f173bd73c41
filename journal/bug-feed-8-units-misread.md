# feed-8: Units, hemispheres and a second header were misread in silence

**Found by** the `reports` tester, a model.

| Input | Result | Cause |
|---|---|---|
| A row of units: `km h-1`, `radians`, `km` | 12 m/s south became 24 m/s north | Only the speed was checked, and an unknown unit passed. |
| `--column "speed=speed (cm/s)"` | Walkers at 24 m/s | An unknown unit was taken for the default. |
| Columns `N/S` and `E/W` | All 16.7 km east | They were just unused. |
| A second header with `sensor1` where the latitude was | Half of the rows misread | Any digit there made a line a row. |

**Fix.** The last is read rightly: a row needs numbers for its position. The others stop `feed`, with a message that names them. So do a column such as `speed_unit`, a scale
such as `0.1 km/h`, and a later header that can't be read or has another separator. That had made every row below it `invalid`, with exit 0.

**Tests.** In `ReportCsvTest`: `stopsAtARowOfOtherUnits`, `stopsAtAHemisphere`, `stopsAtASecondHeaderThatItCannotRead`, `followsEachHeaderOfFilesThatWereJoined`.
`ReportLayoutTest.aUnitThatIsNotKnownIsDoubtedEvenInAColumnThatIsChosen`.

**Cost.** A file with signed degrees and a hemisphere column must lose that column.

## A header in which no name is known

It was `invalid`, and the rows below it were read by the header before: swapped, or all `invalid`, with exit 0. Stopping at every line of words was rejected, since `not,a,valid,row` must harm no other row.
So `UnknownHeaders` holds the rows below such a line back until one reads like the rows above it, and stops `feed` at the tenth that does not.
`UnknownHeadersTest.stopsAtAHeaderOfUnknownNamesBeforeItMisreadsARow` failed before the fix.

The first fix compared each position with the one row above. A tester, a model, stopped a good file with a row at 0,0 before a line of words. Now a position counts against the header only
if the whole degrees of the 100 rows above stand in other columns. `oddPositionsOnEitherSideOfALineOfWordsStopNothing` failed before that. A row that shows nothing either way no longer ends the doubt (`aRowThatShowsNothingDoesNotHideSuchAHeader`).

**Left.** If time and position stay in their columns, nothing tells such a header from a bad row, and a change in the other columns is missed.

The `v-late` tester, a model, broke that twice. Two rows from a new whole-degree square hid a swapped header, since they joined the rows that the next were compared with: 802 good rows were `outside`, with exit 0.
And a line of words above ten short rows stopped a good file. Now the squares are fixed at the line of words (`norDoRowsFromTheNextDegree`, which failed before).

The next attempt let one readable row among 100 acquit the header, and counted any ten moved positions against it. The `v-est` tester, a model, broke both within minutes. A column that was blank in every 50th row
lost 4,900 of 5,000 rows with exit 0, and speeds of 45 beside a latitude of 44.9 stopped a good file. `OddPart` is the one rule that replaced them: odd rows must outnumber the others in some stretch,
by ten below a line of words and by 100 anywhere. Tests: `norDoesARowThatFitsNowAndThen`, `speedsThatLookLikeTheLatitudeAboveStopNothing`, `shortRowsAmongRowsWithNoFixStopNothing`.
Rows with a blank position count neither way: the `v-last` tester, a model, hid a header behind them (`norDoManyRowsWithABlankPosition`). Most rows at 0,0 still can.
Ten unreadable rows in turn below a line of words still stop a file that goes on well. That is chosen: a stopped feed closes no epoch, and can be run again.

A sample can always miss, but the service area is known. So such a part of rows that are `outside`, and would be inside if swapped, now gives exit 1, whatever stands above it (`LossesTest`, `RealInputsIT`).
That changes the exit code for a file that is swapped throughout, which was 0 with a hint. Where latitude and longitude are nearly equal, true rows from the mirrored town do the same: Alexandria's, in a cluster for Cairo.
A header that moves the position to other columns is still missed if all its rows are from another whole-degree square.

The guesses of this section were replaced by [one rule](strict-csv.md).
