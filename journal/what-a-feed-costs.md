# What a row costs its feed, and as JSON

A cluster's feeds should need no more cores than its proxies. These are single runs on three shared cores of a Xeon, with 200,000 phones, numbers under `--country IT`, and seven values in a row.
On so few cores `up` gives its nodes only Java's quick compiler, so the proxies' figures are well above a deployment's.

| Way in | CPU for a row | Whose |
|---|---|---|
| A CSV of six million rows, with the start of Java | 3.1 µs | The feed's. The proxies took 1.9 to 2.8 µs, with their idle work. |
| JSON, in bodies of 10,000, beyond an idle cluster's | 23 µs | The proxies' |

So JSON is the worst, and its cost falls on the proxies themselves.

| Change | Before | After |
|---|---|---|
| JSON: a report with the names of the one before is not sorted again. This is the parser alone, in three alternate runs. | 1,169 to 1,217 ns | 931, 969, and once 1,764 |
| JSON: also, an epoch's time is written once, and not for each verdict on the loop. This is the whole route, in one run each. | 23 µs | 15 µs |
| CSV: no stream for each row's line breaks, one test of its position, and no size of the times' cache for a hit. This is splitting, parsing and hashing. | 1,126, 1,163, and once 1,975 ns | 1,019 to 1,037 |

**The aim is missed.** A warm row of CSV still costs about a microsecond: 18% in FastCSV's lenient parser, 17% for the phone's number and hash, and 11% for its time. No one part is large.
Reading bytes in place, with no string for each field, is the next step, and was not tried. A JSON body is still read into a tree, which is half of its parser's time.
