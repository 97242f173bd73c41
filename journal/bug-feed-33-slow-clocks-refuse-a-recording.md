# feed-33: A few slow clocks made `feed` refuse a whole recording

**Found by** a model tester. With one phone in 400 an hour slow, 432 of 240,000 rows were counted. Release 0.4.0 had counted 239,832.

**Cause.** `Watermark` held time where a quarter of the *first* crowd stopped, since fast clocks begin late. Slow clocks begin early, so 50 of them were that crowd.
Behind that, it decided while it read, from five kinds of evidence that [had grown case by case](bug-feed-2-few-phones-move-time.md), and it had no notion of a recording's start.

**Fix.** `Watermark` and its four helpers are deleted. A `Survey` of the whole file gives a span of epochs, or a doubt, before a row is sent.

| Step | Why it holds |
|---|---|
| The end is the last epoch with over a twentieth of the peak's phones, or where a fading crowd then stops | Wrong clocks copy the crowd to other times, at their own share of its size. |
| k phones that report for longer widen it | A wrong clock shifts reports, and does not stretch them. |
| A second place that looks like an end is a doubt | Only the operator can tell many wrong clocks from a crowd that leaves. |
| The start is the end of the recording run backwards | Slow and fast clocks then can't be treated differently again. |

| Option | Why not |
|---|---|
| Always require `--from` and `--to` | Every command would change, and operators would copy them from the first and last rows, which are the wrong clocks. |
| A percentile of the phones' last times | It cuts that share off every file of riders. Reasoned, not run. |
| Spool a pipe to disk | Nothing about a phone may reach a disk. |

**Wrong guesses.**

- A phone's length as its median step times its reports. With irregular events and a clock that jumps, that overstated it, and a recording grew by a day. Only its longest unbroken run counts now.
- A doubt when a quarter leave. True files of seldom phones asked for options. It is two fifths.
- No floor of k under the twentieth. Eight wrong clocks beside 20 right ones moved a stream's time.
- Declaring a refused row in its neighbours' epoch. In a million rows that were 90 s out of order, with 2% of the phones refused, the source was often `complete`. They are now spread over all epochs.
  A stream that is sent in steps still goes by neighbours until its last step.

**Tests.** `SurveyTest` generates seven habits of reporting, with up to 2% of the clocks off by 3 s to 20 years, stuck or jumping, in mixes of up to four kinds.
Of 350 recordings from seed 1000, on which nothing was tuned, 348 had exactly their true ends, and none was in doubt. Two, of one seed, began an epoch early.
`RealInputsIT` runs the command that a doubt prints.

**Cost.**

- A file is parsed twice. The survey keeps at most 8 million times, of a sample of at most 100,000 phones.
- A doubt now stops the whole file, where the old rule counted up to it. With over 2% of wrong clocks, that may take a second command. So may a hole of over a day inside a file.
- True rows that look like wrong clocks are refused with a note, and exit 0: a twentieth of the crowd or less, before it or after it, up to about 2% of the phones or of the reports.
- The old rule held time against 95% of fast clocks. That file is also one with 5% of slow clocks, which is this bug.

## The new rule lost true rows

A model tester found four inputs that lost true rows which 0.5.0 had counted. `ThinCrowdTest` has each, and failed on each first.

| Input | What was lost | Cause | Fix |
|---|---|---|---|
| Phones report every 4 minutes, and all in one epoch too | 11,095 of 14,234 rows, with exit 0 | That epoch set the twentieth. | The twentieth is at most that of the crowd's usual rate. |
| A pausing pipe: a rush, a thin night, and 2% of the clocks two hours fast | 1,274 rows | The survey forgot the rush after an hour, but not its fast rows, which then were the crowd. | While k phones' rows wait, it keeps all from an hour before they came. |
| 100 riders for ten minutes, then 2,500 | 5,746 rows, with exit 0 | Each epoch was judged alone. | If the rows before or after the recording add up to over 2% of both phones and reports, time is in doubt. |
| A stadium's neighbours, each report repeated a second later | 3,930 rows, with exit 0 | The median step was a second, so no phone seemed to last. | A report within half an epoch of another is no step. |

A doubt for every crowd outside the recording would bring this bug back: 2% of 3,000 phones are a crowd.

**Cost.** A file with between 2% and 5% of its clocks wrong in one direction may now need the printed command. So may a long sorted pipe, whose slow clocks all stand in its first window.
A stream with k fast phones keeps a longer survey, so after a rush its thin night is judged as a file's would be, and may wait or be in doubt.

[What else it lost, and how that was mended](bug-feed-2-few-phones-move-time.md#deciding-before-sending).
