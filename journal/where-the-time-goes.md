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

## What was changed

The machines waited, so the changes are to how they coordinate. Each run was on new machines, and **hosts differ more than builds do**.
On the second run's quiet hosts the first build took 3.0 s, and not 6.8. A build with the first five changes below took 2.4 s there, with a mix of collectors and threads.

| Change | Its own gain |
|---|---|
| A lost site's shards go to the proxies of the third site that have the fewest | Each of ten proxies took 86 to 98 MB/s, where they had taken 31 to 129. Nothing was shed. |
| A holder that was passed over gets its parcels afterwards (`OwedCopies`), and a tallier asks no substitute whose parcels it has | The last tallier had its parcels after 1.11 s, against 1.26 on the same machines. The two were not run apart. |
| A standby is replaced only once it has had as long as a third proxy would need | Not run apart. No test has shards that are large enough to show it. |
| Slow talliers get no share of the cloak, and a hedge shares the first attempt's fetches | Not run apart |
| Nobody stands in as sealer while a follower is at work | Not run apart. The last 91 epochs had two stand-ins; the first table's 17 had one in most. |
| A served proxy scans on all cores but one | Within one run, a tally took 0.17 to 0.24 s on seven threads, and 0.24 to 0.51 s on four |
| It uses G1 | Within one run, with 1 GB young: G1 paused for 32 to 63 ms an epoch and 99 at most, the serial collector for 98 to 193 and 440, and the parallel one for 33 to 109 and 469 |
| Parcels also go to whoever still has the table, and copies that pass over a site are spread | When a site returned, a proxy fetched 13 MB of parcels an epoch, and not 315. Epochs took 3.5 s, and not 7.6 with 3% shed. These were other machines. |
| The pass before the close has every thread, if the tables are large | At 500 million, the typical tally took 0.2 s, and not 0.9. These were other machines, and the scan itself had become quicker. |
| Tables that were taken over are not growth | At 500 million, a lost site shed nothing. It had cut the tables by an eighth, and the count stayed short for the rest of the run. |

**With stalls, on the same machines.** Six proxies had 80 million phones, and each was stopped for 0.5 s once an epoch, by the same schedule.
The first build took 3.85 s (3.1 to 5.1) over nine epochs, and the last 2.07 s (1.6 to 3.4). That is one run each, and includes the quicker scan.

**The cost.** A stall now costs a third copy of its parcels, as does a move of shards while it lasts. A large proxy starts with 5 GB of heap, and not 3.
A standby that is slow but up holds an epoch for about a second for each 1.5 million phones before it is replaced.

### Wrong guesses

- **The sealer, the ledger's fan-out and 128 shards** were the suspects. The ledger takes 0.1 s, and the last follower 0.1 s more. Shards give a tallier eight or nine, which is an eighth apart.
  Only the sealer's judging has come to matter, and only now that the rest is short.
- **The tallies' size.** We estimated 27 MB a proxy, and they are 9 to 11, or 16 to 19 at 500 million. So the limit is 1.3 s. Fetching them ahead was not built.
- **G1 as it comes.** It doubled its heap within a pause, and touched all of it: 6.1 and 6.7 s, on two proxies in five minutes. It now grows in small steps, and no pause of the last runs passed 0.3 s.

## The last table

This is `6c7a200f6`, with `-Xmx24g`, a gateway of 8 cores, storage servers of one, and 36 `simulate` processes. It is one run of 200 million rough phones, over the 15 minutes after a cold start of 80 s, which shed.
The leader's site was cut off and lost its power for two of those minutes. An epoch was countable **2.35 s** after its end, which is 1.8 times the limit.

| Phase | Half had finished | 90% | The last | The worst epoch | The limit | 500 million: the last |
|---|---|---|---|---|---|---|
| Taking reports | 0.90 | 0.92 | 0.93 | 1.30 | | 0.92 |
| Ending the epoch | 1.05 | 1.08 | 1.11 | 1.31 | 1.00 | 1.12 |
| Talliers fetch parcels that they lack | 1.12 | 1.13 | 1.15 | 1.47 | 1.00 | 1.15 |
| Scan | 1.26 | 1.35 | 1.46 | 2.55 | 1.12 | 1.65 |
| Cloakers gather the tallies | 1.54 | 1.57 | 1.60 | 2.90 | 1.17 | 2.13 |
| Cloak | 1.61 | 1.64 | 1.68 | 2.99 | 1.21 | 2.22 |
| The sealer has every block | | | 1.70 | 2.99 | 1.22 | 2.33 |
| It judges the sources | | | 1.94 | 3.32 | 1.24 | 2.95 |
| Standbys have the tallied parcels | | | 1.94 | 3.42 | 1.24 | 2.95 |
| The ledger has decided | 2.05 | 2.10 | 2.15 | 9.62, on a proxy that was starting | 1.26 | 3.21 |
| Storage has the manifest | | | 2.26 | 5.60 | 1.29 | 3.31 |
| **The gateway counts** | | | **2.35** | **5.66** | **1.31** | **3.37** |

From the close to the decision, the proxies' cores spent 21% computing, 4% in the loop, 8% in the kernel and tunnels, and under 1% on disk. The hosts took 8%, and 59% waited.
The last proxy was mostly one of the four from which the hosts took most. A report had its verdict after 6.3 s, and the slowest 1% after 11.6 s.

## What was asked, and what held

| Load | Result |
|---|---|
| 200 million rough phones, for 15 minutes | Nothing was shed, and every epoch was complete. **One of 91 missed the promise, at 5.66 s.** The leader's own work and its commit were several times slower than usual, with no fault; the cause was not traced. The next worst was 4.09 s. |
| Its leader's site is lost, and returns | 3.5 s at worst, and 4.1 s on the return. Of 330,000 counts none failed, p50 was 2.5 ms and p99 46 ms. The 100 that were checked were right. |
| 500 million network phones, with `-Xmx30g` | Nothing was shed, the count never fell back as it filled, and the worst epoch took 3.9 s. It ran for only eight minutes, so its source was still `settling`, and no table had an hour's phones that switched off. |
| Its leader's site is lost, and returns | **The epoch of the loss missed, at 5.46 s.** The site went in mid-cloak, and the stand-in began again at 2.4 s. The others took up to 4.4 s. Of 240,000 counts none failed, and p99 was 42 ms. The 50 that were checked were right. |
| Twice the capacity for five minutes: six proxies of `-Xmx20g`, whose 60 million phones leapt to 300 million | **Missed.** Five epochs took 23, 23, 19, 12.5 and 5.6 s. Then it took 48% of the phones, in 2.1 to 5.7 s. Shedding ended within two epochs of the surge. **But four epochs then took 6.2 to 7.5 s, and answers were not complete a minute after it**, when the run ended. No count failed; none was checked. |

In a gateway's first two minutes of questions, p99 was still 1.0 to 1.2 s.

## What stood in the way then

- **A leap is taken in before it is shed.** A proxy with room for 43 million reports held up to 152 million of several epochs, and took up to 300 MB/s. Its loop was 60% busy, and 2 of its cores were in the kernel.
  The first epoch's scans took up to 6 s, and it then waited 10 s for its standbys' parcels, behind the next epoch's.
- **The sealer judges on one thread.** That is 0.24 s at 200 million, and 0.6 s at 500 million. It was 2.3 s once the surge's 240 million phones had gone, after tallies of up to 3.3 s. [It has since been made faster](the-judges-time.md).
- **A site that is lost in mid-cloak costs a second attempt,** since its tallies were only there.
- **The slowest proxy** is 0.2 s behind the typical one with its scan. The steps from the ledger on take 0.4 s, against a limit of 0.07.
- **Padding that measures links** is 8 to 38 MB of a proxy's 550 an epoch, in calls of up to 32 MB.
- **The limit of memory comes first.** At its limit of 43 million reports, a proxy had 2.5 of its 8 cores busy.

## The second round

**The questions.** A network that fills, and hosts that take cores away, can't be had on one machine.

1. Does twice the capacity stay within 15 s, now that a leap is shed by its rate and its own early scans?
2. Does a site's loss stay within 15 s, now that standbys rest?
3. Do 500 million network phones stay in time through a whole carry of an hour?

**The answers are yes, not always, and not shown.** The machines were as before, but hosts took up to 4.6 of a proxy's 8 cores, often from two proxies in two sites. Up to three of our clusters ran side by side.
So these times can't be set against the last table's, and **no gain toward the limit is shown**. Each row is one run.

The last build was main at `ae0f872ce`, with one rule that never fired and was not kept: a leader whose own tallies stay late stands aside (`32c8626eb`). It lacked two later corrections to [shedding](shedding-a-leap.md).

| Load | Result |
|---|---|
| Twice the capacity for five minutes: six proxies, whose 60 million phones leapt to 300 million. The last build. | **In time:** all 42 epochs took at most 4.3 s, and 2.4 s at the median. Its `coverage` was 0.22 to 0.38. **Answers were complete only 140 s after the surge's source was retired**, since the other was judged `lapsed`. Of 420,000 counts, **15,251 got 503**, and p99 was 1.5 s. The 100 that were checked were right. |
| 200 million rough phones, for 18 minutes. The last build. | Of 107 epochs, **14 took over 5 s**, and the median was 3.3 s. Five of them had no fault, and took up to 9.9 s; they were not traced. **No answer was checked**, since `bench` ran out of memory on that much history, on a machine of 16 GB. |
| Its leader's site is lost, and returns | **Missed.** The loss took 8.5 s, and the next epoch 20.9 s, with a starved proxy ([core-61](bug-core-61-an-epoch-waits-for-a-starved-standby.md)). `coverage` fell to 0.55, and answers were complete again after three minutes. The return took up to 7.5 s. |
| The same, two builds earlier | Two losses took 5.55 and 4.8 s, and a return up to 8.4 s. One epoch with no fault took **47.8 s** (core-61). Of 61 epochs, 21 took over 5 s. |
| 500 million network phones, one build earlier | It ran for 15 minutes. The count stopped rising after three, but **the hour's carry was not filled**. Of 92 epochs, 15 took over 5 s, and the median was 3.3 s. Of 480,000 counts, 2,407 got 503, and p99 was 952 ms. The 100 that were checked were right. |
| Its leader's site is lost, and returns, twice | The first loss took 4.5 s, and its return 4.6 s. The second took 5.6 s, and then **a table reached the limit of memory**: phones were shed, and the count fell by 13%. That return took **25 s**. |

Two cold starts of 200 million shed nothing, where the last table's shed for 80 s. A third had epochs of up to 5.7 s.

These are medians of the last to finish, over epochs with no fault.

| Phase | 200 million, the last build | 200 million, three builds earlier | 500 million | The limit at 200 million |
|---|---|---|---|---|
| Ending the epoch | 1.12 | 1.09 | | 1.00 |
| Scan: half had finished | 1.27 | 1.26 | 1.25 | 1.12 |
| Scan: the last | 1.78 | 2.02 | 1.68 | 1.12 |
| Cloakers gather the tallies | 2.10 | 2.21 | 2.01 | 1.17 |
| Cloak | 2.13 | 2.33 | 2.10 | 1.21 |
| The sealer has judged the sources | 2.37 | 2.45 | 2.27 | 1.24 |
| The ledger has decided | 2.97 | 2.78 | 2.58 | 1.26 |
| Storage has the blocks | 2.93 | 2.83 | 2.52 | 1.28 |
| **The gateway counts** | **3.17** | **2.94** | **2.64** | **1.31** |

In the last build's run a proxy had 1.4 to 2.4 of its 8 cores busy, 0.6 to 1.0 of them in the kernel, and its disk under 1%. The last scan was mostly that of the proxy whose host took 3.6 cores.

### What was changed

| Change | Why, and its own gain |
|---|---|
| [A leap is shed before it is taken in](shedding-a-leap.md) | 4.3 s, against 23 |
| A lost site's share of the cloak is spread over all the others, and blocks pass over its storage servers | Not run apart |
| After a site's loss, a new standby no longer pulls the epoch's parcels. Feeds send again only if proxies of two sites have restarted. | One proxy had pulled 2.7 GB. The loss had taken 10.7 s, and then took 5.55 and 4.8 s, on other machines. |
| A resting standby catches up once its tallier has missed two heartbeats | A takeover's tally took 0.13 to 0.4 s, against 0.45 to 1.1 s on other machines |
| No padding is sent while an epoch is sealed | Not run apart. It is 18 MB an epoch. |

**The epoch of 5.66 s** in the last table is traced. The leader's host took 4.2 of its cores, and the voters called an election in the middle of its commit.

**Wrong guesses.** Storage is not why the last steps are slow: it uses 25 ms of CPU an epoch. And 14 scan threads were no quicker than 7.

## What stands in the way

- **The wait for a starved standby's tables has no bound** (core-61). It had a part in all three stalls of over 20 s. It has since been [hedged](bug-core-61-an-epoch-waits-for-a-starved-standby.md#the-fix).
- **Two slow proxies in two sites are not hedged,** since a shard has no third holder. The last scan is 0.5 to 0.8 s behind the typical one.
- **The leader's link.** It sends a release of 4 MB to 14 followers, and 12 MB to storage. From judging to counting takes 0.4 to 0.8 s, against a limit of 0.07. Nobody can race a slow leader's commit, and [core-6](bug-core-6-a-slow-leader-makes-counts-late.md) is untouched.
- **Memory at 500 million.** Ten proxies of `-Xmx30g` are too few for their tables. We estimate that it takes 18 proxies to outlive a site, and have not run that.
- **A source is judged `lapsed` after heavy shedding,** for about two minutes ([cover-99](bug-cover-99-lapsed-after-shedding.md)).
- **One gateway refused 3.6% of 1,000 counts a second** in the overload. Its host took 2.3 of its cores; the cause was not traced further.
