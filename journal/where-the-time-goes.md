# Where the time goes

**The questions, which only separate machines can answer.** One machine has a quarter of the cores of 15 proxies, and no network.

1. With 200 million rough phones on 15 proxies of eight cores, where does an epoch's time go, and how far is that from the hardware's limit?
2. Is the [collapse](no-failure-feeds-itself.md) gone there?
3. What breaks first with 500 million network phones, with a site lost, and at twice the capacity?

## How it is measured

There were 15 proxies of 8 cores and 32 GB (`-Xmx20g`) in three sites, 6 storage servers of 2 cores, a gateway of 4, and 10,000 places. Eight machines of 8 cores ran 48 `simulate` processes, and were under half busy.
The machines were virtual, with AMD EPYC cores. Their traffic went through tunnels on their own cores, with 2 ms round trips. **Their hosts took away up to 3 of a proxy's 8 cores**, and one proxy needed twice the others' CPU for the same work.

- **Phases** are `throng_epoch_phase_seconds`. A proxy logs each epoch's with `-Dorg.slf4j.simpleLogger.log.throng.proxy.metrics.EpochPhases=debug`. A probe asked the gateway for the newest epoch every 20 ms.
- **Use** is from `/proc`, read ten times a second on every machine: each thread's CPU, the machine's, its bytes and its disk. Stacks are from async-profiler, at 50 a second.
- **Counts** are from `throng bench --questions-only`, at 1,000 a second, which checks answers against the stored objects.

## The first table: 200 million rough phones

This is one run of the build that first had the phases: 17 epochs of 171 million reports, from the second minute on. **It did not collapse, and it missed the promise.**
An epoch was countable **6.8 s** after its end (5.4 to 11.3 s), where the promise leaves 5 s and the hardware needs about 1.4 s. Two epochs shed under 0.1% of their reports.

Times are seconds after the epoch's end, and medians over the epochs. Where several sealers raced, the first to finish a phase counts.

| Phase | Half had finished | 90% | The last | The worst epoch | The limit |
|---|---|---|---|---|---|
| Taking reports | 0.91 | 0.94 | 0.94 | 1.15 | |
| Ending the epoch, after its grace of 1 s | 1.05 | 1.08 | 1.10 | 1.32 | 1.00 |
| The sealer has the inventories | | | 1.12 | 1.33 | 1.00 |
| Talliers fetch parcels that they lack | 1.52 | 1.93 | 2.18 | 3.84 | 1.00 |
| Scan | 2.04 | 2.90 | 3.32 | 7.32 | 1.12 |
| The sealer has every tally's reply | | | 3.23 | 6.03 | 1.12 |
| Cloakers gather the tallies | 3.94 | 4.40 | 4.53 | 8.85 | 1.26 |
| Cloak | 4.04 | 4.40 | 4.54 | 8.85 | 1.30 |
| The sealer has every block | | | 4.93 | 8.87 | 1.31 |
| It judges the sources | | | 5.06 | 9.08 | 1.33 |
| Standbys have the tallied parcels | | | 6.15 | 10.85 | 1.33 |
| The ledger has decided | 6.28 | 6.46 | 6.59 | 11.10 | 1.35 |
| Storage has the blocks | | | 6.51 | 11.14 | 1.37 |
| Storage has the manifest | | | 6.53 | 11.20 | 1.38 |
| **The gateway has fetched it, and counts** | | | **6.79** | 11.29 | **1.40** |
| Holders have their tables and verdicts | 7.72 | 8.65 | 10.63 | 17.24 | Not on the way |

**The limit** takes today's work as given, spreads it over all cores, and does all that it can before the close.
Afterwards a proxy still has 1.0 core-seconds of due phones and sums, and 0.3 of cloaking, for 8 cores. It gathers an estimated 27 MB of tallies, at the 190 MB/s that proxies were seen to take.
The rest is about ten round trips, six syncs of under 1 ms, and a few megabytes of blocks.

| Single requests | Typical | The slowest 1% |
|---|---|---|
| A report, until its verdict (one machine's, over 13 epochs) | 11.3 s | 16.9 s |
| A count, in a gateway's first two minutes of questions | 15 ms | **1,597 ms**, and 2.5% got 503 |

All 50 answers that were checked were right. The gateway's one loop was 63% busy, and its host took a fifth of its cores.

### What the machines did

These are shares of the proxies' 120 cores.

| | Over the whole epoch | From the close to the decision |
|---|---|---|
| Computing: scans, cloaks, coders and compilers | 15% | 11% |
| Sending and receiving: the loop | 6% | 6% |
| Sending and receiving: the kernel and tunnels | 11% | 12% |
| Collecting garbage, which stops the whole proxy | 0.6%, or 5% of the time | The same |
| On disk | Under 0.1%; the disks were 1% busy | The same |
| Taken away by the hosts | 12% | 12% |
| **Waiting** | **56%** | **58%** |

Storage was 5% busy. So the machines mostly waited, and the phases say for what. Of the 5.8 s after the close:

| Seconds | For what |
|---|---|
| 2.2 | **Parcels and tallies between proxies**: 0.4 for the typical tallier's parcels, 0.7 for the tallies, and 1.1 for the standbys' parcels |
| 2.2 | **The slowest proxy**: 1.2 for its tally, and 1.0 for its gathering and blocks |
| 0.5 | The typical scan, on four of eight cores |
| 0.9 | The roll call, judging, the ledger, storage and the gateway together |

A proxy took 109 MB/s, where its reports and their copies are 63. The sealer's own work, the ledger's fan-out and publishing, which were the suspects, are the last row.

### Why the last were last

- **Slower machines.** Two proxies were last with 14 of the 17 scans. One had lost 2.8 cores to its host, and the other was the slow one.
- **The cure for slowness.** Feeds and proxies pass over a holder that is 200 to 300 ms late, and send its parcels elsewhere. It must then fetch them after the close, and scan them then.
  Nearly every epoch's tallies were hedged. Standbys were replaced, and so tables were copied, in a run with no fault.
- **Stand-in sealers.** In most epochs one or two joined in, and asked for everything again. 11 of the 17 releases that were ready first were theirs.
- **The collector.** With a young generation of 128 MB, parcels and tallies outlive it. Each proxy stood still for 0.4 to 0.8 s an epoch, and for up to 750 ms at once.

### With the leader's site lost

Epochs were up to **21 s** late, and the proxies shed up to two thirds of the phones, with 2 of their 8 cores busy.
**The lost site's shards fell on the first proxies of the other sites.** Three of them took 104 to 129 MB/s, and the other seven 31 to 59.

### 500 million network phones, with an hour's carry

They send 41 million reports an epoch, and the proxies had `-Xmx28g`. Epochs were **41 s** late in the third minute, and 30 s in the fifth, with 2.2 of 8 cores busy.

- While the tables filled, the typical scan took 4 s, and 11 s on the proxy whose host took 4 cores. Each epoch waited for that one or for its hedge.
- Once the cluster is behind, nothing is scanned ahead of its close. So scans took 2.5 to 3 s on four cores, and an epoch 8.5 s in all. It caught up by only 1.5 s an epoch.
- A third of a scan is `settleDue`, for phones that have no report. A full collection came every 40 s, and took 0.3 s.

## The last runs

**The questions.** Does each load hold for its full length and through a lost site, with answers checked? What happens at twice the capacity? Do the changes gain anything when proxies stall, on the same machines?
