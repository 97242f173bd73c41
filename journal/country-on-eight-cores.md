# A country on eight cores

## The problem

The target is 100 million rough phones with all servers on eight cores. [The phone tables](tables-in-place.md) are most of the cost. This entry has the rest: the cloak, coverage, the loop, the JVM, and what the whole did at that size.

Unless it says otherwise, a figure is one run on a virtual machine whose load average was 45 to 180 on 32 cores, sampled by async-profiler. Differences under a fifth may be noise.

## The cloak

Five tallies of 100 million phones have 33.6 million entries in 67 MB. They cover 285,000 tiles, of which 137,000 have k phones, and give 695,000 objects.
Decoding them and drawing the holdbacks would take about 0.7 core-seconds, which is the floor for this format.

| Core-seconds, on one thread | Before | After | What changed |
|---|---|---|---|
| Counting phones by tile and plot, for coverage | 1.2 | 0.2 | It decoded the tallies again, with a hash lookup for each entry. It now shares the cloak's pass, and looks each tile up once. |
| Walking the quadtree | 1.4 | 0.2 | It walked each node's classes three times, and the processor could not predict how many there were. It now takes one class at a time through flat arrays. |
| Decoding and adding | 0.4 | 0.6 | |
| Holdbacks | 0.5 | 0.5 | |
| All, in four runs | 3.6 to 4.3 | 1.5 to 2.2 | The blocks have the same bytes. |
| The sealer's sum of the plots | 0.27 | 0.04 | Sorted arrays are merged, and only if some tile has a loss. |

A pool of 25 still phones almost never releases, since about 80 are held back. Skipping its draw would save part of the holdbacks' time, but change the rule.

## Coverage

Exact sums by patch were boxed maps of up to 300,000 tiles, made twice an epoch. They are now primitive, and made once (`PatchSums`).
At 12 to 16 million phones, stating a healthy epoch takes under 0.03 s. One that sheds or refills takes 0.2 to 0.5 s, and up to 0.8 s at 100 million, still on boxed maps of the patches that show.

## The loop

At 25 million punctual phones the five loops took 0.44 cores. About half of that is heartbeats and ticks, whatever the load.

| Of the rest | ns a report |
|---|---|
| Writing to sockets; reading them | 17; 12 |
| TLS | 26 |
| Gathering a frame; its parcels into arrays; into the arena; into the copy's frame | 8; 5; 4; 3 |

So our own copies are 20 ns, where we had expected 60, and at most 13 could go. Beside scans of 800 ns that was not built.

## The JVM

| Change | Result |
|---|---|
| Compilers at nice 10, for [failovers on busy cores](bug-core-6-a-slow-leader-makes-counts-late.md) | **Failed.** Beside four scan threads a compiler is due 2.5% of its proxy's share, so scans stayed in profiled code for minutes. Compilers and long scans now both run at nice 4. |
| Huge pages for the tables and the heap | At 16 million phones the proxies took 1.87 cores, from 2.42, and the scans 800 ns a report, from 1,000. The tables now have them, through glibc. The heap's flag exists only on Linux, and is left to the operator. The two were not run apart. |
| | Touching fresh huge pages took 1.2 to 2.8 s a gigabyte on this virtual machine, and small ones 0.7 s. |
| A young space of 1 GB, for 128 MB | A ninth as many pauses, of 68 ms for 13, and up to 1.3 s. Dropped. |
| G1 | The longest pause was 123 ms, against 482, but at half the phones offered. Not decided. |

## At 100 million

Five proxies, twelve storage servers and a gateway ran on eight cores of an otherwise idle machine, with 16 movers on the other cores. The tables were a first version, and **the compilers were at nice 10**.
The leader and a storage server were killed in the thirteenth epoch. The host was contended in the last two runs.

| Phones, and what else | Served in each epoch, in millions | Slowest verdict | Count p99 in the last three epochs, ms |
|---|---|---|---|
| 100 million | 19, 6, 6, 5, 5, 8, 18, 24, 39, 40, 37, 28, 24, 20, 21, 23 | 31 s | 248, 101, 282 |
| The same; huge pages, 1 GB young, one core kept for the gateway | 18, 18, 11, 10, 12, 47, 43, 27, 25, 20, 14, 14, 14, 11, 12, 19 | 42 s | 358, 57, 79 |
| 50 million; huge pages, G1, the proxies' sessions at nice 7 | 4, 4, 17, 4, 4, 4, 3, 9, 17, 25, 26, 25, 27, 18, 15, 14 | 52 s | 171, 157, 22 |

Every answer that was checked was right, no count failed, and no epoch was a gap. The default heaps sufficed. The loops took 0.4 to 0.7 cores, storage 0.12 to 0.15, and the gateway 0.7 to 1.0.
Neither way of favouring the gateway reached 20 ms on saturated cores, so neither was kept.

The swings had [a cause of their own](overload.md#scans-before-the-close).

## Where it stands

This section is of `24e4bfc`. [The release](#release-050) does better.

**In phones a core, the new code is worse than release 0.4.0, and eight cores were not shown to hold any more phones.** `eaba275` and `24e4bfc` ran in turn on an otherwise idle machine, three times at each size.
[Benchmarks](../docs/reference/benchmarks.md#a-country-on-eight-cores) has the command. Both serve all of 25 million, both shed up to 8% of 40 million, and no run held count p99 to 20 ms.

| Each run | 25 million: 0.4.0 | New | 40 million: 0.4.0 | New |
|---|---|---|---|---|
| Phones served a core, millions | 9.3, 6.9, 9.3 | 7.6, 8.0, 7.7 | 9.9, 9.9, 9.7 | 7.4, 8.3, 7.0 |
| The proxies' cores | 2.13, 2.88, 2.15 | 2.56, 2.46, 2.51 | 3.40, 3.15, 3.33 | 4.23, 3.97, 4.46 |
| Storage's | 0.09, 0.13, 0.09 | 0.09, 0.10, 0.09 | 0.13, 0.10, 0.10 | 0.10 in each |
| The gateway's | 0.46, 0.62, 0.46 | 0.63, 0.59, 0.63 | 0.49, 0.49, 0.52 | 0.69, 0.68, 0.72 |
| The proxies' ns for a report offered | 995, 1,344, 1,003 | 1,196, 1,149, 1,171 | 991, 920, 970 | 1,235, 1,159, 1,302 |
| The sum of each proxy's highest resident GB | 11.5, 10.8, 10.2 | 16.1, 16.1, 16.4 | 26.9, 16.2, 19.1 | 24.7, 24.9, 24.7 |
| Reports shed, % | None | None | 0.5, 7.5, 4.1 | 7.3, 1.0, 7.8 |
| Phones counted in the worst epoch, % | 99.8 in each | 99.8 in each | 98, 79, 90 | 83, 96, 86 |
| The slowest report to be countable, s | 13.4, 15.0, 13.5 | 12.3 in each | 15.0, 14.9, 15.0 | 12.9, 13.2, 13.2 |
| Count p99, ms | 60, 254, 115 | 37, 39, 30 | 69, 105, 102 | 179, 164, 273 |
| Gates failed | `count_p99` | `count_p99` | `count_p99`, `phones_counted`; `counted` in the last two | `count_p99`, `phones_counted`, `counted` |
| Their resident bytes a phone, at once | | 585, 588, 593 | | 550, 549, 554 |
| From an epoch's end until countable, at worst, s | | 2.4, 2.4, 2.5 | | 3.6, 3.9, 3.9 |
| The same for the epoch of the kill | | 3.0, 3.1, 3.0 | | 3.6, 3.5, 3.9 |

Release 0.4.0 does not report the last three. The host was contended in the second pair at 25 million, twice as much in 0.4.0's run, so its 6.9 million is no win for the new code.

- **Worse.** By the medians, a core serves 16% fewer phones at 25 million, and 25% fewer at 40. The proxies take half as much memory again at 25 million. At 40 million count p99 is 179 ms, against 102.
- **Better.** The slowest report is countable 1.2 s sooner at 25 million, and 1.8 s sooner at 40. At 25 million count p99 is 37 ms, against 115. The default heaps suffice.
- **The loads differ a little.** Release 0.4.0 refuses 2.5% of the reports as `inaccurate`, and the new code takes them. Its `bench` also does not keep the movers and questions off the servers' cores, which may have cost it some latency.
- **Against the targets,** the worst run at 40 million misses phones a core 3.6-fold, the proxies' CPU 3.5-fold, and count p99 14-fold. Only memory is met. At this cost the proxies alone would need 10 or 11 cores for 100 million.
- **Against [the first end-to-end version](first-version.md#release-030-against-it),** 7.0 million phones a core is 0.88 times its 7.9 million, each the worst of three at 40 million phones. That version was not run again.
  Its job was easier: a city's punctual phones, no named places, and 32 cores, though with 40 storage servers.

At 40 million that code shed after the kill, which was [the pace's doing](bug-core-49-shedding-after-a-kill.md).

## Where the time goes

This is one run of 40 million phones on eight cores, before the kill, on `3d26eca6` with [two cores kept for the gateway](count-latency.md#a-countrys-scans). Each thread's CPU is from `/proc`.
Release 0.4.0's column is an earlier profile at that size, on ten busy cores, so the two were not run in turn.

| The proxies' ns a report | 0.4.0 | Now |
|---|---|---|
| Scans, tallies, verdicts, the cloak and coverage | 700 | 880 |
| The loop | 126 | 157 |
| Compilers | 25 | 50 |
| The ledger | 43 | 30 |
| Collections | 22 | 23 |

A profile of 20 million phones on four cores puts about 50 ns of the first row in the cloak and verdicts, and the rest in scans and tallies. So **the scans are most of the regression**, and no other part hides much.
They cost 460 ns for both holders in `ScanBenchmark` with four shards. Real tables are thirty times as large and share their caches with other processes, which is the likely reason; there are no counters here to show it.

| Suspect | Finding |
|---|---|
| The limits on inlining | 463 and 470 ns with them, and 451 and 529 without |
| Small early passes | Switched in a running cluster, for two to four epochs each. A pass every 1, 2 and 4.5 s took 0.83, 0.81 and 0.76 cores, and left tallies of 0.43, 0.74 and 0.84 s. |
| Tables in small pages | 79 to 97% of their memory was in huge ones |
| Page faults | 6% while tables grow, and under 1% after |
| A small heap | A full collection of 0.2 s every 20 s on each proxy. A young space of 512 MB left collections at 0.08 cores. |
| The loop's copies and TLS | About 9% and 11% of the loop. The rest is spread over many small calls. |

Three small things were changed, and not timed apart: class loading no longer sets off full collections, compiled code is swept less often (1.5% of a young proxy), and Netty samples no buffers for leaks (3% of the loop).

## Release 0.5.0

`eaba275` (0.4.0) and `4001243` ran in turn on an idle machine, with 40 million phones and [the same command](../docs/reference/benchmarks.md#a-country-on-eight-cores).
Here and above, 0.4.0 had `THRONG_PROXY_OPTS=-Xmx8g THRONG_STORAGE_OPTS=-Xmx1g`, and phones served are the phones times `served_share`.
Every run was correct, with no failed count and no gap.

| Each run | 0.4.0 | 0.5.0 |
|---|---|---|
| Phones served a core, millions | 8.5, 9.0, 9.1 | 8.6, 10.4, 10.8 |
| Reports shed, % | 24.6, 9.0, 7.2 | None |
| The proxies' ns for a report offered | 840, 982, 1,003 | 1,091, 897, 875 |
| The proxies' cores | 2.88, 3.37, 3.44 | 3.74, 3.08, 3.00 |
| Storage's | 0.10 in each | 0.16, 0.12, 0.11 |
| The gateway's | 0.58, 0.56, 0.53 | 0.73, 0.65, 0.61 |
| Count p99, ms | 77, 127, 170 | 44, 14.5, 12.0 |
| The slowest report to be countable, s | 14.2, 15.4, 14.9 | 13.3, 12.8, 12.6 |
| The sum of each proxy's highest resident GB | 27.8, 17.2, 16.0 | 22.6, 22.0, 22.0 |
| The largest storage server, MB | 160, 160, 163 | 237, 282, 229 |
| Served in the first epoch, of about 33 million | 32.0 in each | 13.7, 13.5, 14.7 |
| Gates failed | `counted`, `phones_counted`, `count_p99`; `countable` in the second | `count_p99` in the first |
| The CPUs' wait for the host, s | 10.0, 0.6, 21.7 | 11.3, 3.1, 1.9 |

- **Better.** Nothing is shed after the kill, and count p99 is a ninth, by the medians.
- **Not shown.** The median of phones a core is 15% higher, but the ranges overlap, and 0.4.0 gave 9.7 to 9.9 million in the runs above.
- **Worse.** A cold cluster served everything only from its 13th, 8th and 7th epoch. Release 0.4.0 starts at the full rate, though it too sheds later in the warm-up.
  The gateway takes more CPU, and the proxies and storage more memory, by the medians.
- **Against [the first end-to-end version](first-version.md#release-030-against-it),** 8.6 million phones a core is 1.09 times its 7.9 million, each the worst of three.
  That version had an easier job, and was not run again. The target of 25 million is missed 2.9-fold.
