# How `bench` measures

[Benchmarks](../docs/reference/benchmarks.md#method) has the commands and the load.
`--board` times `{"places":"*","from":"-20m","to":"+15m","step":"5m","usual":true}`, as `board_ms`. `--samples` also scans as many answers from the 10 s after the fault.

## The stored history

`--history` writes storage's own files before any node starts. Simulating every epoch would take days, so most of it is derived:

| | Simulated | Derived |
|---|---|---|
| Cells | Three epochs in each half-hour of one day, with every phone and the real cloak | The half-hour plays those three back and forth. Each tile is scaled by up to 13% on each day, and by up to a quarter more at weekends. |
| Places | The phones present every half-hour of that day, in a sample of 200,000 | Each is scaled like a tile. Visits and visitors follow from a stay of 40 minutes, and noise stands in for the holdback. |

Every epoch is complete, and no phone lacks a position. A file's copies are hard links, so servers share one copy on disk and in the page cache. Use it to measure cost, not accuracy.

## The figures

Every time runs from when a report or question was *due*, which for a rough report is when it reaches the feed. So a driver that falls behind makes the
figures worse. Each has `n`, `p50`, `p99` and `worst`. What was not measured is `null`.

| Field | Meaning |
|---|---|
| `correct` | Nothing checked was wrong, and `crashed` names no node. |
| `server_cores` | User and system CPU-seconds of all server processes, a second, from the operating system. Failed nodes count until they fail. The drivers do not count. |
| `phones_per_core` | Phones divided by `server_cores`. |
| `roles` | For each role: `cores`; `busiest_to_mean`, among nodes that were not failed; the highest resident memory of any node (`largest_mb`), the sum of each one's highest (`total_mb`) and the highest sum (`at_once_mb`), sampled each second. |
| `proxy_ns_per_report`, `proxy_bytes_per_phone` | All proxies' CPU over the reports offered, and their `at_once_mb` over the phones. |
| `end_to_countable_s` | From an epoch's end until every gateway has answered from it, so storage has it too. `fault` is the epoch that the fault struck, which the spread leaves out. `epochs` lists each. |
| `reports`, `counted_share` | The measured epochs' verdicts, and the share of offered reports that were counted. |
| `served_share` | The share that were `counted` or `duplicate`, the `sparse` and `inaccurate` aside. |
| `phones_counted_share` | Each measured epoch's stored total over the phones that were on: its `mean`, and the `worst`. The total includes phones with no usable fix, and those just switched off. |
| `send_to_countable_s` | For every counted report, until every gateway has answered a question from its epoch. A gateway is asked every 10 ms from the epoch's close. |
| `send_to_acknowledged_s` | For every counted report, until its verdict. |
| `mover_lag_s`, `mover_late_share` | How late the movers sent reports, and the share over 100 ms late. |
| `count_ms` | Through HTTP: `all`, `past`, `now`, `future`, `never_asked`, and `after_fault` (the 10 s after it). Failed questions are timed too. |
| `warmup_count_ms`, `warmup_counts_failed` | The same for all questions of the warm-up. No gate depends on them. |
| `peak` | With `--find-peak`: each rate tried, and the highest that held. |
| `asker_lag_ms` | The part of `count_ms` before a question was sent: the driver was held up, or all its connections were waiting for answers. |
| `counts_failed`, `count_failures` | Questions without an answer, and their causes. |
| `history_s` | How much of the last 1,200 s held data, `at_start` and `at_end` of the measurement. Under 1,200, questions about the past cost less than they would in service. |
| `gap_epochs` | Measured epochs with nothing stored. |
| `gates` | `counted`: at least 99.5% served. `phones_counted`: at least 99% in every epoch. `countable`: at worst 15 s. `count_p99`: at most 20 ms. `no_failed_count`. `no_gap`. |

## The checks

| `checked` | Check |
|---|---|
| `answers` | Every answer of the measured time is about the window asked for, is not stale, and equals a plain scan of the stored objects in every number but the forecast. The scan is the chaos checker's (`checker/src/main/java/throng/checker/scan`), and shares no code with the index. |
| `repeats` | Up to 400 closed windows, half of them from just after the fault, get the same answer at the end of the run. |
| `epochs` | In every epoch, warm-up included, the stored weights add up to at least the `counted` and `sparse` verdicts that name it. Once a carry has passed since the start, they are at most the phones, and at most the reports taken within the carry. |

During the run, answers go to a compressed temporary file, at about 170 bytes each. The checks start after it, on all cores.
An answer takes 3 to 5 ms of CPU at 4 million phones, and about 20 ms at 40 million.
[promises.md](../docs/promises.md) lists the little that the scan can't see.

## The load and the gates

Reports are spread evenly over each epoch. Questions are asked at fixed intervals, whether or not
earlier ones have been answered, over up to 256 connections.

| | Questions |
|---|---|
| Window | A third each: the last 20 minutes by the minute; the newest epoch; the next 15 minutes by five minutes. |
| Area | Two thirds from 1,000 regular areas, by Zipf's law with Quay Station first. One third never asked before. |
| Shape | Circles, rectangles and ragged polygons of 5 to 16 corners, 200 m to 5 km across, each around a random phone. |

The fault strikes the leading proxy and the storage server that has used the most CPU, 20 ms after
the middle epoch closes, while it is being sealed. They stay dead or paused to the end.

The last line of output is JSON. Every time runs from when a report or question was due, so a driver that falls behind makes the figures worse.
What was not measured is `null`. These are the main fields.

- `correct`: nothing checked was wrong, and no node crashed. Answers are compared with an independent scan of the stored objects.
- `phones_per_core`: the phones divided by the cores that all servers used.
- `served_share`: the share of reports that were `counted` or `duplicate`, the `sparse` and `inaccurate` aside.
- `send_to_countable_s`: for each counted report, the time until every gateway has answered from its epoch.
- `count_ms`: the time to answer over HTTP, failed questions included.
- `gates`: whether each target held. They ask for 99.5% of reports served, 99% of phones counted in every epoch, and every counted report countable in 15 s.
  They also ask for a count p99 within 20 ms, no failed count, and no epoch without data.

## On separate machines

With `--dir`, `bench` drives a running wall-clock cluster that nothing else feeds, and fails none of
its nodes. It reads each node's CPU time and memory from `/metrics` every 10 s; if one never answers,
`unmetered` names it and `server_cores` is null. An operator's folder needs a partner key in `partner.key`.

```sh
throng bench --dir operator --feed feed            # phones and questions from this machine

throng simulate --dir feed --phones 40000000 --duration 10m \
  --start 2027-01-05T12:00:00Z --machines 4 --machine 0    # and 1, 2, 3 elsewhere
throng bench --dir operator --questions-only --phones 40000000
```

`--network` sets a carry of an hour, and needs `--warmup 3m`. `--history` takes up to `366d`, and `--places` up to 3,000.
