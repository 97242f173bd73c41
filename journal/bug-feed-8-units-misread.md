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

**Limit.** A later header in which no name is known can't be told from a bad row. It is `invalid`, and the rows below it are read by the header before.
