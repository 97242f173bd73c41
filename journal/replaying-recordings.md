# Moving the feed clock with a recording

Under `--clock feed`, whatever `feed` tells the cluster about time is final: an epoch that closes never reopens, and a
jump of months would expire history. But recordings hold rows from 1970, from 1,024 weeks ago and from next year, and
many are sorted by phone.

| Option | Why not, or why |
|---|---|
| Follow each row's time | One stray makes all later rows late. |
| Sort the whole file first | Needs a disk copy of every report, and can't serve a pipe. |
| Move only when an epoch has k rows | A sparse recording never moves, and its epochs are never published. |
| **A bounded buffer by epoch, released up to its median** | No minority can move time, and disorder within the buffer is harmless. |

The buffer holds 2 million rows of 48 bytes. A row that time has not reached 4 million rows later is refused, since the
verdict file is written in order and would otherwise wait behind it.

## The ends

The rules of this section and the next were replaced; [feed-2](bug-feed-2-few-phones-move-time.md) says why, and by what.

The median says nothing about the last rows, so the end of the input needs a judgement, and some inputs are truly
ambiguous: five rows half an hour on may be a wrong clock or a quiet night. What settles it is that an epoch with fewer
than k rows is refused either way. Doubting thin runs therefore loses no count, only a reason and an empty epoch, while
believing one wrongly loses the real rows that follow. So thin minorities are doubted, and dense runs only if they are
also more than a day away.

The first version took anything within five minutes of the bulk as part of it. That was wrong for the most likely
stray of all, a phone whose clock is two minutes fast: in a stream, each pause released its row and made the crowd's next
two minutes late. Now a pause moves time only to an epoch that got a tenth as many new rows as the busiest. The same
test at the end of a file was rejected, because it would also drop a real crowd that thins out; there, only single rows
are doubted.

## Thin days, and naming the ends

A sorted file of one phone on three days got `late` for its first two, on a new cluster: they were thin, far from the rest and a
minority. No count was lost, but the reason was false, and lateness fails the command.

| Option | Why not, or why |
|---|---|
| Drop the rules, and ask for `--from` and `--to` | Without them, one row from next year would close every epoch until then. The default has to be safe. |
| One rule: time crosses a hole only to reach k phones | Simpler, but thin recordings would no longer move time, which the manual promises. Nor does it stop k phones with one wrong clock. |
| **Keep the doubt, mend its verdicts, and let `--from` and `--to` overrule it** | The guess is only a default, and a wrong one is put right by feeding again. |

The two ends are not alike. Starting too early costs no other row, so early rows are doubted only if they would expire at once; that
also saved a small crowd a few days before a large one, which had been refused. Ending too late closes epochs for good, so time still does not follow
thin rows there. If they go on in the file's order they are `sparse`, as the cluster would have said. Only a single row, rows out of order, a
crowd, or a jump past the retention are `future`.

## Speed

Ten million rows (400,000 phones, 25 epochs) into a new 8-node cluster, on a 32-core machine that other work kept at a load
of 35 to 60, so runs vary widely:

| | Whole command, with its start | Resident |
|---|---|---|
| First version, with `--verdicts` | 28.6 s | 6.2 GB |
| Now, with `--verdicts` | 15.4 and 18.9 s | 0.9 GB |
| Now, without | 11.6, 13.3 and 17.1 s | 0.7 GB |

Once under way it sent 1.0 to 1.2 million rows/s, and the reader alone parses 1.6 to 1.8 million. The memory was the
parallel collector growing a heap that it never needed to collect. The time was a pattern that looks for spreadsheet
formulas, run on every phone because phone numbers start with a plus.

After that, one thread that parsed numbers and hashed names set the pace. A parallel stream over each batch gained nothing
(11.4 and 12.0 s, against 10.7 and 11.5 s): waking threads for half a millisecond of work cost what it saved, and the hash
stayed on one thread. Giving whole batches to three threads, and taking their results in order, gave 9.9 and 10.6 s against
11.3 and 12.0 s. All these shared 7 cores with the cluster. The command allocates 1.5 kB a row, nearly all in strings.

## Losses and pacing

A replay can't tell a phone whose clock is wrong from one that reports early or late. So its refused row is a loss if a crowd may be beside it: from the start of the retention until
the last epoch's reports are no longer carried. A stray from 1970 or next year is none. Give `--from` and `--to` to say that rows beyond the recording's ends are not wanted.

A crowd counts as stopping when k more phones stop than just before and after, however many go on. A file that renames all its phones looks the same.

- A feed that runs ahead may fill half of the proxies' room, and then waits. `send` also waits while more than four finished
  epochs lack verdicts, or two if that is over a million reports.
- A replay keeps proxies busy, so feeds and proxies wait eight times as long for a silent one.
- A proxy that starts gives feeds 2.5 s to come back.

## The rules of release 0.7.0

Under the wall clock, rows must be [recent](../docs/reference/reports.md#which-epoch-a-report-counts-in). To replay older ones, create the cluster with `--clock feed`.
A closed epoch never reopens, so `feed` reads a file twice. It first checks every line, and finds where the recording starts and ends. Only then does it send the rows and move time.

- Up to 2 million rows may come in any order. In a longer file, rows must be less than a million out of place.
  If more phones' rows are further out than wrong clocks explain, `feed` sends nothing of a file, and exits with 2. Sort it by time.
- Rows of a closed epoch go into the open one if they are within `carry`, and are otherwise `late`.
- A phone that runs out between two of its rows, up to an hour apart, counts as [missing](../docs/reference/coverage.md) meanwhile. So a spell of wrong clocks makes its own epochs incomplete.
- A stretch with no rows becomes a gap, unless 99% of the phones are carried through it.
- Rows that are `outside`, `inaccurate` or `excluded` never move time. Nor does a recording that never has k phones in five minutes.

A recording runs from the first to the last epoch with over 4% of the phones of its busiest time, leaving aside the 4% that report most. It runs further while its crowd only fades, or k phones report for longer.
Rows outside it are taken for wrong clocks, and are `late` or `future`. `feed` says how many they are, and which ends it found.
If the rows after it end within five minutes and never have k phones at once, they may be its own last few, so `feed` exits with 1.

In these cases, time is in doubt. `feed` then sends nothing of a file, names the cause, and prints the command to run:

- A quarter of the phones stop or start at once, and no k phones last long enough to show that this is true. Many wrong clocks would look the same.
- Clearly over 2% of the phones, or a tenth of the rows, are before the recording, or after it, and include k phones in five minutes.
- The recording starts over a day after the cluster's time, it has a hole longer than `retention`, or a cluster's first recording is over five years ahead.

With `--from` and `--to`, every time between the two is believed.

A pipe can't be read twice, and nothing of it may go to disk. So at a doubt, it is counted as far as is safe either way, and the rest is `future`. If its names never repeat, that is one minute.
At its end, whenever 2 million rows wait, or when it pauses for a second, or for ten in all, the rows so far decide, and the epochs that their crowd has passed close.
A later cut or doubt can't undo that. With `--rows`, pauses close nothing.
