# Shedding only what does not fit

**The problem.** A large cluster that started cold stayed shed on idle cores. With 70 million phones on eight cores it sat at 11%, and rose by 1% of that in each epoch. The log named one limit for the whole proxy, and often the wrong one.

So each share now keeps the reason for its last fall (`Shortage`), and the debug log has each epoch's reports, new phones, rested reports and times. That showed two causes.

## Links

`LinkPace` took any queue in a leap for thin links. Two rules [tried to take that back](stalls-and-thin-links.md), and a cold loop passed neither.

**The rule.** A copy keeps its link busy from the last answer, or from when its own was due, until it is answered (`LinkQueues`). Rows over that time are the links' rate, and need no queue to show.
In a seeded cluster whose links carry 88,000 reports an epoch, it read 86,300. A queue still sets the first limit. Each later epoch goes by that rate, so the judging of stalls and of cold loops is gone.

| Step | Why | What it gained |
|---|---|---|
| The rate of the last ten seconds' upper quartile | Scans slow copies for up to three quarters of the time. | A host that is slow in a leap is whole within a minute; it took ten. With 30 million phones on six cores, links bound only the first two epochs. |
| A rise is to twice what has met no queue, or to what a real second has carried | A shaper lets a light load through at full speed. | With the first alone, a thin spell's end shed one epoch more than before. |
| No standby rests while links are the limit | Journals held the replies' connection for five seconds. | The slowest verdict on thin links fell from 16.4 s to under 15. |
| A queue counts only if it moves faster than that rate would allow | See below. | Not run on real processes. |
| The limit is 90% of the rate less 8 million reports, and at least 40% | Sealing needs a fixed amount, not a part. | Not run on real processes. |

**The first three steps failed on separate machines.** Nine proxies with 300 million phones swung between 15 and 96%, on cores that were 55% idle. With 48 feeds a queue stood for most of each epoch, though a proxy held 57 million reports on links with time for 75 to 135.
Each shed epoch then took 40% of what it was offered for the limit, and a third off for feeds that seemed held back. With no limit at all, nine were whole, but six fell behind for good. Hence the last two steps (`LinkPaceTest`).

## The rise after a cold start

With 30 million phones on six cores, the share stood at 71% for six epochs, while scans took 3.3 of their 7.5 s.

- Early scans were allowed the time that they had used and what was left. So idle time counted as lost, and a rise was taken back late in its own epoch, after its phones had been added. That now holds only in a leap.
- Their rate was remembered for four epochs, from cold code, and left out the rows of resting standbys. A whole shed epoch that shows time for more now outweighs it.

These are shares in `RandomLeapsTest`'s model, at half of the core's best, with two epochs that are six times as slow.

| | % of the phones |
|---|---|
| Before | 7, 10, 11, 11, 11, 11, 16, 34, 51, 65, 74 |
| With both | 7, 13, 18, 30, 88, 100 |

A leap that begins amid an epoch brings the rest of its phones in the next, which was planned without them. It is now planned by the leap's rate, which mends seed 35.

## What a new phone costs

On warm code it costs about 1.5 known ones: 21 million reports with 6 million new phones took 7.4 s, and 23 million with none took 7.0. On cold code and in fresh memory it costs up to seven. The table counts seeds whose worst tally is too slow.

| The shedder assumes | Dear phones | Cheap phones |
|---|---|---|
| Seven, as before | 1 of 40, at 4.2 s | Not run alone |
| **Failed:** three (`f07667ed`) | 6 of 20, at up to 12.8 s | 2 of 40, at up to 3.4 s |
| **Today:** a share must fit at seven and at 1.5 | 1 of 40, at 4.2 s | 9 of 40, at up to 4.8 s |

`f07667ed` also changed the tests' costs to match. A review, by a model, found that to be a loosening. The dear cases are back, and the cheap ones stand beside them.

## The country

`bench --rough --city country --storage 12 --server-cpus 0-7 --warmup 100s --duration 40s`, with the kill, on a quiet EPYC. Each is one run. The later build has other changes too, and lacks the last two steps for links and the guards below. No checked answer was wrong.

| Phones | `2b1bc60b` | `f07667ed` |
|---|---|---|
| 55 million | Whole from the fifth epoch; 778 ns a report; counts' p99 missed, at 20.8 ms | Whole from the fourth; 656 ns; **every gate held** |
| 70 million | At most 44%, and about 25% at the end; verdicts took up to 24 s | 98% in the fifth epoch, then 10%; **verdicts took up to 59 s** |
| 100 million | 22 to 28% in the measured epochs; up to 16 s | 29 to 53%; up to 20 s |

**The second row is a regression.** The limit came from the best of three epochs, which was the smallest, and did not count the next one's new phones. Its scans took 12.5 s. The next two took 16 and 21 s for fewer reports, and their shares fell too late.
Three guards came of that, and have been run only in models:

- A rise pays for its new phones out of the pace.
- In a rise, a larger epoch outweighs what a smaller one promised.
- One that rose too far lowers the pace while it is still in hand. At first any epoch over its time did so, and a load of 90% of the best then swung for seven epochs.

## What failed

| Attempt | Why |
|---|---|
| Counting any growth after a leap as new phones, once it shows | It shows late, and the cut came after the adding: 7.3 s in one seed. |
| Allowing a first epoch a second past its close | A leap in an epoch's last second was then taken whole, and took 9.1 s. |
| Charging early scans for the phones that they must take out | Each cut made the next: shares fell to 2%, and as many seeds were late. A share is now left alone once over half of its epoch is scanned. |

## What stands in the way

- **Standbys don't rest near the limit.** Scans take 0.30 s for each million reports that a proxy holds, and 0.14 s once half of them rest. At 21 to 23 million none rested, so about 64 million phones is the limit. 100 million are 34 million a proxy, and would fit only if standbys rested.
- **A backlog makes each report two to three times as dear.** It has no early scans; late tallies are raced and copies hedged. Those were not timed apart.
- **A leap in an epoch's last seconds can't be in time by its share.** With 1.2 million usual phones and dear costs, taking them out lasts 5 s, and adding the leap's 12 s. So `RandomLeapsTest` still allows it that time. Without it, four more of 40 seeds failed, in one build with each cost.
