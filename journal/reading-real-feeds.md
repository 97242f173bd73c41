# Reading real feeds

0.3.0 read clean files well. Files shaped after public bug reports about other tracking systems showed that it read real
ones wrongly, and with exit code 0. Each was a crowd of 20 to 200 rows, fed to a running cluster:

| Input | What 0.3.0 stored |
|---|---|
| A column named `course`, or `speed (km/h)` | Everyone still |
| Heading 511 ("not available"); -90 | South-east; still |
| 10 phones, each as `15550100` and `15550100.0` | A group of "20", which breaks k |
| 16 phones and four placeholders such as `NULL` | The same |
| An accuracy of 2,200 m | A 100 m cell |
| A last line that was cut in its longitude | A phone 6.6 km away |

The rule that came of it: nothing that a user wrote is dropped in silence, and what is ambiguous gets a message with the cause.

## Where the rules stand

| Option | Why not, or why |
|---|---|
| In each reader | CSV and JSON had already drifted: one stripped spaces from a phone's name, and the other hashed them. |
| In the proxies | They see only the hash of a name, and rows have no room for an accuracy. |
| **In the client library** | Every way in ends in `Feed`. What it refuses is never sent, so it is in no docket and can't lower coverage. |

`Feed.phone` returned a hash for any text, and callers keep its results in arrays. An exception would end a program for one
bad name, so it returns `NO_PHONE`, and the report is `invalid` like any other.

## Names of phones

The choice to keep `+15550100` and `15550100` apart was undone by [feed-7](bug-feed-7-one-phone-two-names.md).

The two mistakes are not alike. Merging phones loses people from a count. Splitting a phone makes a group of k from fewer.

- `15550100.0` is read as `15550100`. Refusing it would be as safe, but one missing value makes a data frame write a whole
  column that way, and that file is otherwise right. Past 15 digits a float is not exact, so there it is refused.
- An exponent needs a point or a sign to be taken for one. `12345e67` is a fair hexadecimal id.
- All zeros is a placeholder only from 14 characters, the length of an IMEI without its check digit. `0` is often the first id.
- `+15550100` and `15550100` stay two phones, as do `007` and `7`, though a spreadsheet turns one into the other. Folding them would
  change the hash of nearly every phone, so an old feed and a new one would count each twice during an upgrade.
- `id` and `device` are not taken for `phone`. If `id` numbers the rows, one phone's track becomes a crowd.

## Names of columns

A longer list of synonyms would still miss the next name. So names come in three kinds: usual ones are read, with their unit; those that
only suggest motion (`vel`, `direction`, a unit that is not known) stop the command while that value has no column; and all others are listed
in the summary. `vel` is not a usual name since it says nothing of its unit, and `azimuth` may be the antenna's.

Two columns for one value stop the command, even if one has the documented name. A file with `heading` and `course` may
hold the compass in the first and the direction of travel in the second, so the documented name can be the wrong one.

JSON has no summary that a person reads, so there an unknown member is a 400.

## Joined files

`cat a.csv b.csv` puts a second header in the middle, perhaps with `lon` before `lat`, or speeds in another unit. Refusing that one line, as 0.3.0
did, misreads all after it. Searching each line for names would slow the one thread that splits, so only a row that doesn't fit, or whose
latitude has no digit, is tried as a header.

Java 17's `GZIPInputStream` asks `available()` whether another part follows, so a pipe that is empty at that moment ends the input early, with no error.
`Gzip` tells it that there is always more.

A file that is cut inside its last field can't be told from one with no final line break, which is common. It is read as it stands.

## What a sweep of variants found

53 respellings of a CSV and 30 of a JSON request showed one more misreading: a row of units under the header was refused as one bad
row, and its `km/h` went with it. The rest gave the same reports, or a message with the cause. An earlier assumption also fell:
"no column reaches a thousand, so a comma is a decimal one" is false for accuracy, where `2,200` would pass as 2.2 m. The row's latitude tells which mark is
the decimal one.

A later sweep had 50 variants for `feed`, and 61 of a CSV and 48 of GeoJSON for `place add`. It found one fault: a place's radius was not read with its row's decimal comma.
Every other gave the same result, or a refusal that names the line or field.

## Cost

Ten million rows into a new cluster, on a machine that other work kept at a load of 80 to 110. Wall times (18 to 24 s for either) say little there, so these
are seconds of CPU, from two runs each:

| | The thread that sends | The one that splits | Three that parse | All |
|---|---|---|---|---|
| 0.3.0 | 4.1, 4.1 | 3.4, 3.2 | 5.4, 5.4 | 23.6, 23.6 |
| With these rules | 4.2, 4.3 | 3.3, 3.4 | 6.9, 7.0 | 25.0, 25.7 |

The checks run on the parsers, which had time to spare. The two threads that set the pace cost about the same.

On real traffic, about one report in ten is overtaken by its phone's next, and is `duplicate`.
