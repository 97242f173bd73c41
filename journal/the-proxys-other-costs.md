# What a proxy spends beside its scans

## The account

These are five proxies of `2b1bc60b` under `bench --rough --fault none`, in their third minute, on a busy Xeon whose scans are about 1.7 times as slow as [the earlier account's](a-hundred-million-phones.md).
Figures are thousandths of a core, by each thread's CPU time. Each column is one run.

| | The city: 4 million phones, 2 feeds | The country: 24 million, 7 feeds |
|---|---|---|
| Scans and the cloak | 140 | 1,100 to 1,550, of which the cloak is 150 and the judge 25 |
| The loop | 295 | 700, of which about 200 are for bytes |
| Compilers | 130; 230 a minute earlier | 130 to 160 |
| Raft and its transport | 155 | 175 |
| The collector and the JVM's timers | 15 | 80 |

**The loop's cost is not fixed.** It grows by about 36 with each feed. A feed's flush is five calls, and each of those makes four copies. A call costs about 0.5 ms at both ends, whatever its size, on cold caches.
The transport has 40% of the city's loop, and CBOR 8%. No other function has 2%.

## Each change

| Change | Its own gain |
|---|---|
| **The cloak**, with the same bytes | `./study CloakBenchmark country 24000000`, three of each side by side: 1,280, 1,446 and 1,499 ms an epoch became 629, 720 and 871 |
| Of that: bounds settle most draws, a level is swept once, plots are summed by tile, and one cipher serves a task | 1,486 to 959, in single runs |
| Then: an entry is read with no branch, and only used pools are cleared | 959 to 793, likewise |
| **The loop:** timers run in step, and an idle connection is probed once a second | 295 became 250, and 470 wakings a second 354. With it, a codec keeps its reader. Not timed apart. |
| **The ledger:** a caller's chain is checked once for its connection, and sound voters are asked every 2 s | 154 became 129 |
| The JVM's timers, and the metrics' exemplars | 9 became 4. A storage server wakes 16 times a second for 21, with the probes that now come together. |
| **A drill of the judge** | Its thread takes 510 ms for a first country, for 700 to 800, where a warm one takes 380. With the compilers it is 1.1 s for 1.7. The warm-up takes 2.5 CPU-seconds more. |
| The next notice is signed ahead | Not timed apart. It had waited for a worker behind the standbys' journals. |
| A census finds its fullest patches by a threshold | 19 ms of a judge's 200 during a ramp, by the profile |

The city's figures are of old and new clusters side by side, once. All of the proxies' CPU fell by 9% in the third minute, and by 3% over the second and third.

The country was run once more, at `e1609b71`, which has other work on the scans too. Its cloak ended 0.13 to 0.18 s after the tallies were gathered, for 0.25 to 0.54. Its loop took 610 to 640, and Raft 150.
A report cost 947 ns for 1,218, and an epoch was countable after 2.07 s for 2.45. The notice took 20 to 80 ms for 55 to 115. From the last block to the count still took 0.34 to 0.64 s.

**Bounds on a draw.** Only whole groups leave a pool, and most pools are far from a group's edge. A block's first byte bounds its knot, so 14 look-ups mostly settle a draw that took 14 quantiles. If the bounds differ, it is made exactly.

**Timers in step.** Each had drifted to its own phase. They now run at multiples of their periods by the machine's clock, so one waking serves several, and the proxies' heartbeats arrive together.
Paddings that measure links stay apart, since links share their machines' ports.

**The rarer probes were undone,** so part of the loop's gain is gone; that was not timed again. With them, a feed went round proxies that were all equally busy, and sent 621 rows where `CongestionTest` allows 600.
Heartbeats and probes are as often as before. A blocked ledger port is named after 4 to 6 s, where it was 5 to 6.

## What lost

| Tried | Result |
|---|---|
| No optimizing compiler for Netty, Ratis, Jackson, streams and the proxy's control code | That compiler took 46 for 106, and the loop 395 for 279. I had expected seldom-run code to gain nothing from it. |
| No uncommon traps, so that nothing is compiled twice (`PerMethodTrapLimit=0`) | 696 in all for 667, with no less compiling in the third minute |
| Still less inlining, and no profile of types | That compiler took a quarter less, and scans 7 to 10% more. It would flatter a short run, and cost a proxy for the rest of its life. |
| Drills of the judge on 30,000 to 100,000 tiles | 435 to 510 ms, for 6 to 14 CPU-seconds |
| Probing storage from followers every 30 s | Not taken: a cut-off server would be named ten times later. |

## What stands in the way

- **The copies' calls.** A feed could flush by pairs of holders, so that each call makes one copy, of full parcels. That would cut calls by 60%, and by estimate a country's cost by 8%.
  Rows would wait four times as long until the epoch's last seconds, and bursts between proxies would be four times as large. The hedges and the pace of thin links are set for today's, so it was not built.
- **Bytes.** A row is copied about a dozen times on its way to two arenas. The two copies that could go are 2% of all, and a parcel would then outlive its call's buffer.
- **The city.** Three million phones a core leave the proxies about 0.3 cores, and here they take 0.67. Raft's heartbeats and the compilers alone are 0.27.
  A heartbeat of Ratis passes about nine threads, and its period is tied to the election's timeout.
- **From the last block to the count** took 0.33 to 0.49 s: 0.12 to 0.18 to judge, 0.04 to decide, and 0.16 to 0.32 for storage's four rounds, each with its sync.
  The promises fix those rounds' order. The judge makes about 40 passes over its patches on one thread, and waits for memory.
  On nine machines with 300 million phones, shedding much of the time, it took about 0.4 s, and 1.75 s in a new sealer's first epoch. That build had the new cloak, but no drill of the judge.
