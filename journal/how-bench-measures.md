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
