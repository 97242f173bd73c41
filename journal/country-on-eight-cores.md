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

The last code ran only at 16 million phones, with the servers on four cores, 250 counts a second, and the kill. It is one run on a busy machine.

| | Measured | Target at 100 million |
|---|---|---|
| Cores used | 2.45, or 6.5 million phones a core | 25 million a core |
| The proxies' CPU for a report, fixed costs included | 1,535 ns | 370 |
| From an epoch's end until countable; with the kill | 3.3 s; 4.0 s | 2.0; 3.5 |
| Count p99 | 36 ms | 20 |
| The proxies' resident bytes a phone | 655 | 600 |
| Shed | Until the twelfth epoch from cold; 5 to 9% in the three after the kill | Nothing |

So 100 million do not fit on eight cores: the two holders' scans alone would take seven. The shedding after the kill is probably the pace's.
Each survivor gets a quarter more reports at once, and can't know that it also has the dead proxy's share of the cores.
