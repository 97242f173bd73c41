# A step's numbers, whatever the window

## The problem

On a running 0.3.0, one hour's `peak` was 1,060 in a day's series and 452 in a week's. Windows over a day were answered from sums of
whole hours, and a sum has no peak, so the field silently became the highest hourly mean. The manual said so, but nobody who sizes a
platform from a week's CSV would notice. `peak.min`, `peak.max` and the floor of `visits` changed the same way, and with them
CAMARA's device count. Two more faults were of the same kind: every CSV row repeated the whole window's `coverage` and
`withheld_at_most`, and a redrawn place was counted throughout in the shape of the window's first epoch.

The tests passed because `LongWindowTest` held the code to the manual, and no test held two answers to each other. `SeriesTest`
now does: every step of a random series must equal the same question asked alone.

## Peaks

An area's peak can't be stored. It is the highest of sums over regions that only the question knows, in partitions on different servers.

| Option | Outcome |
|---|---|
| Give no `peak` in long windows, or rename it | Not built. A step's fields would still depend on the window, and the peak is what a week is asked for. |
| Store each region's hourly peak, and read only hours that may hold the highest | Not built. It needs a new format, and helps only the window's peak: each point of a series needs its own. |
| Cache each hour's result by area | Not built. It does nothing for an area that was never asked about. |
| Read every epoch | Exact, with one path where there were two. About twice the time, below. |
| That, but take the flows of `visits` from the hourly sums | Its best case was measured, by leaving flows out. It needs a second kind of reply. |
| **Read every epoch, with a tighter loop** | Chosen. |

The history was `bench-history --hours 168`: 4 million phones on 40 servers. Each figure is of 25 or 40 circles never asked about before, by the
hour, on 24 cores that others were using too. CPU is all servers', for one question, and includes their warming up.

| A district (radius 2.8 km) over 7 days | Median, ms | Storage CPU, ms | One hour in one thread, µs |
|---|---|---|---|
| Hourly sums (0.3.0) | 49 | 210, 216 | |
| Every epoch | 109, 115 | 694, 706, 688 | 1,391, 1,334, 1,297 |
| Without flows | 53 | 480 | 843, 653, 654 |
| **The tighter loop** | See below | 464 | 862, 784, 860 |

The tighter loop's turn came when the machine was two to four times as busy. Its median was 120 ms; in the turns after it, the plain loop's was 160
and 0.3.0's 135. So only its CPU is a fair figure. On an idle machine 0.3.0 took 29 ms, and the target is 200.

| Storage CPU, ms | 0.3.0 | Every epoch | The tighter loop |
|---|---|---|---|
| A station (300 m) over 7 days | 105, 131 | 227, 243, 250 | 194 |
| The whole city over 7 days | 343, 344 | 668, 606, 621 | 604 |
| The whole city over a day, which was always by epoch | 448, 490 | 438, 360, 445 | 398 |

The guess was that the gateway would be the limit, since it now adds 60,480 epochs of each partition. Its CPU rose only from about 50 ms
to about 60. The time was in storage, and half of it in the series of moving classes, which change most often. That pointed to taking
flows from the sums. But the same hour took 555 µs with the optimizing compiler, which [servers do without](node-processes.md): most of
the cost was a call and several field writes for each change. One loop with its state in local variables gained nearly as much as dropping flows would,
changes no message, and speeds up short questions too.

So the call for hourly sums is gone. Segments still hold the sums, since dropping them is a new format. A question's cost
counts every epoch, so a district's week costs about 1,300 where it was about 140, and a key with the default limit gets three in two seconds.

## Coverage of a step

A day with 21 hours missing showed a `coverage` of 1, which is true of the epochs that exist. Folding gaps into `coverage` was rejected:
a gap leaves a mean unbiased and a lost report makes it short, so a reader must treat them differently. `data_share` stands beside it.
It is rounded down to significant digits, since at three decimal places a day that lacks one epoch would read 1.

## A redrawn place

Each stored epoch is counted in the shape that had the name then, so a window is cut into parts. Always using the newest shape would change
closed answers, and refusing such windows would break a weekly report for a week. Predicted epochs are not cut, since `people`
follows each object through one shape. They take the newest, which begins within minutes.
