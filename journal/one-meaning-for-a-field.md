# One meaning for each field

Model testers found three words that meant one thing in the manual and another in an answer, and a path that was no path.

## `estimate`

Four crowds of 500 passed through a hall in an hour. The batch's CSV had the mean present as `estimate`, and its GeoJSON had the visitors.
A series' points, CSV and both forms of heat map all mean presence, so the batch's GeoJSON gave way. The visitors moved to `people_estimate`, `people_low` and `people_high`.

Keeping the old meaning for old epochs was rejected: a map's colours would change their meaning with its date. So this corrects closed answers, and `SavedDataIT` states the correction.

## `visits`

500 phones entered a place three times a day for three days. The answer said `visits`, which the manual defines as counting each return: 4,500.
It had about 1,500, the sum of each day's different phones. Either the number or the word had to change.

| Option | |
|---|---|
| Count entries from the stored visits since midnight | That counter also rises when a phone wakes from 90 s of silence, so a short outage makes a whole crowd visit again. It leaves out a phone's seventh entry. The stored data can't tell a return from a waking. A restart would also turn a day's visitors into entries. Not built. |
| Keep the number, and raise `high` to those visits | The range holds, but the value is still a third of what its word says. |
| A new word only for windows over a day | A day that ends a minute from now would still say `visits`, and count no return. |
| **`distinct_by_part`, wherever a place's own counts are not the whole window in one part** | Chosen. The number is the footfall that planners use, and now has its name. |

It begins with estimator 3, so closed answers keep their bytes, and gateways agree during a rolling upgrade.
The cost is a new value of an enum, which a generated Java client refuses until it is generated again.

## Two equal dates

From `2027-01-05` to `2027-01-05` was that day's first 10 s: a peak of 194, for 1,000. So were a date with no `to`, and a heat map's `time`.
Counting the day was rejected. Whoever types two equal dates takes `to` to be inclusive, and would silently lose the last day of every longer window.
All three get 400, with the two dates to give.

## URLs

`backup s3://bucket/x` exited with 0, and left a local folder named `s3:`. Every typed path now passes `LocalPaths`, which refuses one whose first name ends in a colon.
That takes in `file:/x` and `host:/x` too, and needs no list of schemes. `./s3:/x` still names such a folder.
