# feed-2: One phone, or a file with wrong dates, moved the feed clock for good

**Found by** the `feeds` and `reports` testers, models, in three ways:

| Input | Result |
|---|---|
| One of 500 phones is 20 minutes fast | Time ended 20 minutes on. 59,000 rows of the next file were `late`, and 500 people read 0 at coverage 1. |
| Three rows from next year, after `down` and `up` | Time moved a year on. |
| Dates like `2027010518`, read as Unix seconds | Time moved to 2034. |

**Cause.** `Replay` counted rows and measured holes. A phone that reports throughout leaves no hole, so it passed for the recording's thin end. A jump was weighed only against
the same file's other rows, so a whole file was believed at any distance. And proxies keep the feed clock in memory, so after a restart `feed` took the cluster for a new one.

**Fix.** `CrowdFollower` holds one rule, in phones and not rows, for pauses, full buffers and the end alike. [cli.md](../docs/guides/sending-reports.md#replaying-a-recording) states it. `Feed.clockEpoch` is
never before the last published epoch. A late row that the open epoch would take now waits for a crowd too, since sending it closed that epoch.

| Option | Why not, or why |
|---|---|
| k phones in the epoch itself | 50 phones that report once a minute would never move time, though `carry` counts them. |
| k phones in the minutes before it | The crowd would vouch for a fast phone just after it. |
| **k phones in it or the five minutes after** | Fewer than k can't move time, by construction. |
| k phones and no more | A large city has k phones in a wrong time zone. Hence a share of the recent crowd. |
| A tenth of the last five minutes' | The first fix. 60 fast phones beside 500 moved time. |
| Half of the last five minutes' | A crowd that fades would lose its last five minutes. |
| That tenth, and over half of the last minute's most | A tester, a model, lost the last quarter of a file after one epoch with twice the phones. |
| **That tenth, and over half of the last minute's median or of the first minute's most** | Fast clocks are left over all at once, and the start shows the crowd without them. |
| That share, always | A crowd that truly falls at once would be refused for ever. A wrong group under a third can't make a third of all rows, so that is the way out. |
| Hold a first file to the machine's clock, within a day | Simulated recordings are often dated ahead. **Five years** lets those pass, and stops misread dates and a GPS week's rollover. |
| Refuse ten digits that spell a date | They are true Unix times from 2033 on. The jump of over a day is what is wrong, whatever its cause. |

One cut file in ten ends in the first tenth of an epoch. That epoch is followed if it has k phones and the next has not, since fast clocks would go on.

**Tests.** In `ReplayTest`: `wrongClocksNeverMoveTimeOrCostAnotherRow` (300 seeds), `aFewPhonesAloneNeverMoveTimeHoweverMuchTheySend`, `aWholeFileOverADayAheadNeedsItsEndNamed`.
In `ReplayEndingTest`, `threeTenthsOfThePhonesNeverMoveTimeWithOneFastClock` and `aFirstFileThatIsYearsAheadOfTheMachinesClockNeedsItsEndNamed` failed before the second fix.
`FeedEndingsTest.theFeedClockIsKnownAfterEveryProxyHasRestarted`.

**Cost.** A recording of fewer than k phones, the last rows of a thin one, an ending in which half of the crowd leaves at once and the rest all joined later, and a file that starts over a day after the last need `--to`. Counting each epoch's phones costs a hash-set insert a row.

**Left then.** About a third of the phones with one wrong clock still win, or a tenth if the recording starts small or comes in bursts, and so do k phones that are fast by exactly one epoch, for that epoch. A new cluster believes a first file that is up to five years ahead.
No rule can end this: each of these files is, byte for byte, also a true recording. Only `--to` says which.

## Asking for the end

`CrowdFollower` tried to pick the true end from the sizes of epochs, by several ratios. It was first replaced by `Watermark`, which only had to notice a doubt: time stops there, the rows beyond are not sent, and `feed` asks for `--to`.
The evidence is each phone's own pace. A phone is overdue one of its steps after its last row, and time goes on while more phones have come than are overdue.

| Option | Why not, or why |
|---|---|
| Always ask for `--to` | Ordinary files, and every stream, would stop. |
| The median of the phones' last times | Riders who come and go all day put it at noon. |
| Phones whose first and last rows span an epoch, against the most in five minutes | With reports a minute apart, only a sixth of the crowd is due in each epoch, so one fast phone would lead time on for three. Reasoned, not run. |
| **Phones that came, against phones that are overdue** | It needs no ratio. |

Three wrong guesses, each shown by the tests:

- Counting only those overdue after the watermark. An epoch that is half read, or a recording that ends inside one, splits the crowd's stop over two epochs, and 150 fast phones beside 500 then moved time by their whole skew. The watermark's own epoch now counts too.
- An export that renames all phones at once was a tie, and so in doubt. Newcomers now take the place of those who stop just then.
- Allowing that before the input has ended. At some moment of every stream, the fast clocks' first epoch is just where the crowd has got to, and 400 fast phones beside 500 moved time.

| Fast phones beside 500 | `CrowdFollower` | `Watermark` |
|---|---|---|
| 60, 150, 210 | Time stays | Time stays |
| 500 | Time moves by an hour | Time stays, at four skews, in a file and a stream, and `feed` exits with 1 |

**That alone was wrong.** A tester, a model, ran 124 files through both. Where phones come and go, those that came add up over any stretch, while those that are overdue are one epoch's:
with stays of a minute and a fifth of the phones an hour fast, time went an hour too far, with exit 0. With one report to a name, nobody was ever overdue. `CrowdFollower` held time in both, since an epoch's size needs no names.
And `Watermark` refused true files: snapshots with new names, a renaming in a file longer than the window, and a small town's last epoch.

So both stand now. `CrowdFollower` is back, with its ratios, and the overdue phones are one more condition, which can only stop time. That closes the case of the marked test, but it did not delete the guesses, as was hoped.
A rule by sizes alone, over equal windows, was drafted too: surges, bursts and short files each needed one of the old ratios back.

**Cost.** Three kinds of true recording now need `--to`: a few phones that come back after a hole; a second day of no more phones, all with new names; and a fall to under half, of phones that all joined later.
`LastReports` keeps a sample of at most 65,536 phones.

**Left.** Over a third of the phones with one fast clock still move time if they come and go, or if the file is longer than the window. So do fast phones that make most of an epoch's rows, such as 160 at 10 s beside 2,000 at five minutes.
Each such file is, byte for byte, a true one, but `feed` exits with 0 and does not ask. `ReplayEndingTest.norDoAFewThatReportMuchMoreOften` is expected to fail.

## One question: can the recording have ended here?

`CrowdFollower` is deleted. At a recording's true end every right clock stops, and only fast ones go on. So `Watermark` asks of each epoch whether it may be that end, and time goes to the last epoch with no such doubt before it.

| Step | Rule |
|---|---|
| A proof | A fast clock shifts a phone's rows, and does not stretch them. So the recording has lasted as long as its k-th longest unbroken run (`LongestRuns`). Most files need no more. |
| A doubt | Half of the last five minutes' phones stop, and over two stretches of equal length a quarter fewer come than leave, by more than chance. Any later stretch with enough phones lifts it. |
| No phone links the two sides | That passes only as a renaming or a next snapshot, with k phones, and never at a stream's pause. |

Equal stretches are what the first `Watermark` lacked. Counting only the phones that are on one side is what the rule by sizes lacked: fast phones that report often are on both, and cancel.

`RandomRecordingsTest` has crowds of 100 to 1,000, as files, long files and streams, with up to a third of the phones fast by a minute to an hour. These are 100 seeds a row, from 1000, on which nothing was tuned:

| The crowd | Time went over 30 s too far: before | Now | A true recording needed `--to`: before | Now |
|---|---|---|---|---|
| Reports every 10 s | 0 | 0 | 0 | 0 |
| Every minute | 21 | 0 | 0 | 0 |
| Every four minutes | 57 | 1 | 1 | 2 |
| Trips of two minutes | 0 | 0 | 0 | 0 |
| A new name for each report | 60 | 0 | 0 | 0 |

In the one miss, 42 fast phones stood beside 100, with four right rows an epoch. Time went 70 s too far, and then stopped and asked.

**Wrong guesses.**

- Two standard deviations, in McNemar's test. Thirty stretches are tried at each end, so thin recordings were often in doubt. The square roots must now differ by 2, which is 2.8 deviations.
- Comparing names alone. A stretch that holds a renaming has twice the names, so the next looked like a fall.
- Mending that by comparing reports. Fast phones that report often then made up for the crowd. It now compares the time for which phones are present.
- A sample of 512 phones an epoch. Its noise alone made falls of a quarter. It is 2,048.

**Cost.** A crowd that falls by a quarter for good needs `--to` if no k of its names last from the start; one case of `andOneThatSurgesAndGetsNewNames` now asserts that.
So does a quiet ending under `--from` alone, since a cut start hides when the fast phones came. Once a full window is refused for a doubt, time stops for the run, so that all the rest can be fed again.
It is still a statistical test, with a share and a level of chance. Only always asking for `--to` would need neither.

**The limit.** From about two fifths of the phones, fast clocks can make a file that is also, byte for byte, an ordinary true one. Where names change often, 3 fast beside 4 right ones are a fall of a quarter; and if all are fast, the file is only a later recording.

**Still a bug.** A reviewer, a model, moved it back from the limits. A limit's answer must say what it does not know, and here nothing does. And two fifths is where this rule's quarter puts the line, not where every rule must.
With 320 fast phones beside 400, and a new name for each report, time went 15 minutes too far. `RandomRecordingsTest.norDoFourFastPhonesBesideEveryFiveRightOnes` is expected to fail.
One way out, not tried: ask for `--to` whenever no k names last long enough to prove the recording's length.

## The phones that stop decide, not those that go on

Every rule so far weighed the phones that stop against those that go on, so enough fast clocks always won. But fast clocks begin late, so the crowd that a recording *begins* with has none of them.
`Watermark.firstStop` now holds time at the first unproved epoch where a quarter of that crowd stops, and at least k phones. If the recording ends with a smaller crowd, it goes by that one. How many go on has no say.
A phone has stopped when the recording goes on past its next report's time, by its own pace (`Departures`).

| Option | Why not, or why |
|---|---|
| Ask for `--to` unless k phones last throughout | It is the only rule with no assumption. But every file of riders who come and go would stop. |
| Take the file's order as a second clock | Sorting the file removes that evidence. |
| Look for more departures than chance gives | Trains empty at once, so true files would stop. And the noise grows with the fast crowd, so a large one wins again. Reasoned, not run. |
| **A quarter of the first crowd stops at once** | Two-minute trips lose a twelfth an epoch, so they pass. |

`noShareOfFastClocksMovesTimeOrPassesInSilence` makes 40 to 95% of the phones fast, with five habits, sorted or not, as files, long files and streams. In 600 runs, `feed` always asked for `--to`.
Time stayed within 30 s of the end, except in streams and one long file of phones that report every four minutes. There it went up to one step on, before they were overdue.

The older test for a fall stays. It sees a clock that is fast by less than a step, when no phone is overdue yet.

**Wrong guesses.** The search began at the proved epoch, but a recording that ends inside an epoch splits its stop over that one and the one before: 13 of 60 runs moved time.
And a phone that reported once was given all phones' mean step, which the fast ones set. It now gets the first crowd's.

**Cost.** A file that renames all its phones at once, or has a new name in each row, needs `--to`. It is, byte for byte, a shorter recording in which half of the phones are fast, so no rule can take the one and stop the other.
Three tests that took such files for true now expect the question, or keep their names.

### What no rule can see

| The file | Is also |
|---|---|
| All but under k phones share a fast clock | A later recording, with a few slow clocks |
| Most phones are fast by less than their step | A recording that is that much longer |

### A crowd that has shrunk

If the right crowd ends at under a quarter of its start, and of the fast one's end, its stop passes for riders who come and go. `feed` says that the end is taken from the phones' clocks, and exits with 0.
[A reviewer](review-of-limits-and-scopes.md), a model, moved this back from the limits.

Time now also stops where k more phones stop than a step before and a step after, by over five deviations. No share of any crowd enters that.

| Option | Why not, or why |
|---|---|
| A quarter of the smallest crowd so far | It passes the reviewer's file, and fails on one that shrinks further. Reasoned, not run. |
| A quarter of what is left of the first crowd | The last riders of a first crowd always leave together. Reasoned, not run. |
| Go only as far as is proved | It would delete most of `Watermark`. But every file of riders, and most of a network's events, would need `--to`. |
| **More stops than beside it** | It lost above as the only rule, since its noise grows with the fast crowd. Beside the quarter, it covers what that misses. |

The marked test passes, as does `ShrunkenCrowdTest`, whose riders fall to a tenth beside five times as many fast ones.

**Cost.** A true file in which a whole train's phones stop together needs `--to`, unless k phones last throughout.

**What is left** is a right crowd that is under a quarter of its start, and whose stop is also within the noise of the others' coming and going. That file has nothing that a true one lacks, so it is listed with the limits, and `feed` says that it took the clocks' word.

### The sample hides a stop

[A second review](review-of-tests-and-quick-forecasts.md#a-shrunken-crowd) found that more is left than that. Stops are counted in a sample of 2,048 phones an epoch, so a large fast crowd thins the right one until its stop passes for chance.
200 phones that stop at once beside 9,000 fast ones pass, though nobody else comes or goes. With the sample at 100,000 they are caught. So that part was still a bug.

### Every phone is counted

`PhoneEpochs` now has a bit for each phone and epoch, and `Departures` reads all of them. The sample serves only the test for a fall, which asks for a share of the whole crowd.

| Option | Why not, or why |
|---|---|
| A larger sample | It moves the threshold. |
| A set of phones for each epoch | Ten minutes of 4 million phones would take 4 GB. |
| A summary for each phone, kept as rows come | Rows come in any order, and refused ones must be forgotten. |
| **A long for each phone and 64 epochs** | It takes rows in any order, and forgets an epoch by a mask. |

It holds 15 million entries, or as many as a quarter of the heap does. Past that, time goes only as far as k phones' runs prove, and `feed` says why it needs `--to`. A stretch that is proved is not read at all, and with `--to` nothing is kept.

The review's row of 30 phones, with 6 leaving in each epoch before, was missed even by a large sample. One step on each side says too little about what is usual. A stop is now held against the most of up to eight steps on each side, still at five deviations.
`ShrunkenCrowdTest` has the review's whole table, and k right phones beside 10,000 times as many. All are caught.

**Cost.** Without `--to`, `feed` took 25 CPU-seconds for 10 million rows of a million steady phones, against 24, and 33 against 25 for riders. Each is one run. The steady phones took 28 to 33 until rows were filed a slice at a time.
A large true file of riders is in doubt more often, since a small excess of stops is no longer lost in a sample: among 10,000 stops an epoch, 5% more will do.

## Deciding before sending

`Watermark` took a few slow clocks for the first crowd, and [a survey of the whole file replaced it](bug-feed-33-slow-clocks-refuse-a-recording.md). A file with many fast clocks now closes nothing, and prints the command to run.

That rule lost cases that 0.5.0 had handled. Eight tests were deleted with it and nine loosened, which [a review](review-of-tests-changed-for-0.6.0.md) by a model found.

| Input | What happened | In 0.5.0 |
|---|---|---|
| A long or pausing pipe in which most clocks are fast | Time followed them. | Time stayed. |
| A pipe with 8% of fast clocks | No row counted. | All good rows counted. |
| Under k phones outlast the crowd | Their last rows were refused, with exit 0. | Exit 1. |
| 2% of the riders' clocks are stuck | The file was in doubt. | All good rows counted. |
| A sorted pipe pauses among its 2% of slow clocks | Time started there, and no good row counted. | The same. |

## Where the last reports pile up

**Cause.** A doubt had one outcome, to send nothing, which suits a file and throws a pipe away. And it was found from the sizes of epochs, in which a large fast crowd hides a small right one.

**Fix.** `Stops` looks only at each phone's last report. At a recording's end those pile up over one of the phones' steps, and then cease, whether phones are steady, riders or nameless.
Time is in doubt where a quarter of the phones stop like that, or start like that, unless k of the first phones last longer. A file then sends nothing. A pipe goes to the earlier of the two possible ends, which loses no row by either reading.

| Smaller change | Why |
|---|---|
| An epoch is busy from a 25th of the peak, not a 20th | One right phone beside 19 fast ones must still be seen. |
| A few phones that give one time again and again have no say | Stuck clocks pile up, where shifted ones spread out. |
| Rows that end within five minutes of the recording, with under k phones at once, fail the run | They may be its own last few. |
| A stream measures a leap from where the cluster stood before it | Its first rows may turn out to be slow clocks. |
| A stream with no lasting names stops after a minute, as in 0.5.0 | Only the whole recording's rates could give fast ones away. |

| Option | Why not |
|---|---|
| 0.5.0's `Watermark` for pipes, and the survey for files | It is two rules and 855 more lines, and it is what refused slow clocks. |
| Stop a pipe wherever k phones stop | 2% of slow riders stop early too. Reasoned, not run. |
| Don't start a new cluster's time at a pause | A paced replay would show nothing until it ended. Up to the pause, the slow clocks' rows are a true small town's. |

**Wrong guesses.**

- That a late start's safe end is the last epoch less the delay. A small crowd days before the bulk then lost the bulk. The early phones' own last reports count too.
- Weighing a crowd by its names in five minutes. Riders have several names in that time, so 100 right ones beside 1,900 were strays. It is now one step.
- That a small town's first epoch has half of the next one's rows. By chance it had a third, and was dropped with exit 0. Two looser ratios each failed on a later seed; the crowd that follows now vouches for a start.
- That stuck clocks repeat a name. On new seeds, two nameless files of 25 were in doubt. A time that is over k phones' only one now counts as stuck too, and 350 recordings from seed 2000 then had their true ends.
- That phones which outlast the crowd always widen the recording. A model tester's 25 such phones, an hour fast, put a file in doubt. Far from the crowd, they now need a tenth of the reports.

**Tests.** All seventeen are back with 0.5.0's inputs and assertions, but for three that named deleted code.
`morePhonesThanCanBeFollowed` now demands the true end, where it had demanded a question. `norDoTenThousandTimesAsMany` lost one assertion on that code, and `aLastEpochThatWasCutOff` is set up in another way.

**Cost.**

- If a recording's only fast clocks are under k phones and under five minutes fast, the good rows count, but `feed` exits with 1, as 0.5.0 did. That file is, byte for byte, one with a thin ending.
- A pipe with over 2% of slow clocks counts those first, and then asks for `--from` and `--to`.
- A sorted pipe that pauses among slow clocks publishes their epochs too.

**What no rule can see.** Over 98% of the clocks fast by one amount are also under 2% that are slow. And in a file with a new name in each row, as many fast phones as right ones, ahead by just its length, are a recording of twice that length.

## A small fleet beside riders

The tester's own file still asked for the printed command. Its 25 fast phones were under 1% of the names, but 5% of each epoch, which passed for busy.

**Fix.** The 4% of phones with the most reports have no say in whether a step is busy. They still count where a fading crowd is followed, and where k phones prove a longer recording.
Trimming the last 2% of the names would cut a long file's true end if its crowd halves there; that is reasoned, not run.

**Tests.** In `ThinCrowdTest`, `aSmallFleetOfFastClocksBesideRidersNeedsNoOption` and `norDoesAnyFleetWithUnderATenthOfTheRows` failed first. `aNightShiftThatOutlastsAFadingCrowdIsCounted` guards true files.

The first fix had no bound on the reports, and took a quarter of a model tester's true file for wrong clocks. Such a file is the same whether its fleet's clocks are right or wrong, so `feed` asks if over a tenth of the reports lie to one side.
`aShiftWithOverATenthOfTheRowsIsNeverDroppedUnasked` holds that.

**Cost.** If a crowd starts or stops at once, a smaller fleet's rows beyond it are taken for wrong clocks, and `feed` says how many. Before, it asked.
That tester's file with three shifts of 40 true phones still loses their outer rows so.
