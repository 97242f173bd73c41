# Going on sealing when the cores run out

## The problem

[Shedding](shedding.md) had been tested against a limit that the operator set, never against the cores. With 100 million phones on a contended host, the cluster had no leader or no epoch for over a minute.

To show that on a small scale, three proxies, four storage servers and a gateway were pinned to one core, and three feeds drove them from other cores. Each phone reported once an epoch.
Release 0.4.0 went from 4 to 12 million phones. It shed nothing for 40 s, its verdicts took 41 to 55 s, and the lead changed hands 11 times in a minute. It then took its limit to be 3 million, and was still 23 s late five epochs after the load had fallen.

All runs are single, on a machine whose load average was 45 to 90, so a core's speed varied. All but that first one used the quick compiler only, as `up` does on few cores. The best rate that was kept up in time was 6.1 million.

## The causes

| Cause | Cure |
|---|---|
| The limit came from three decided epochs, and the overload delayed those very decisions. | A tally of half an epoch counts at once, while it is still running. |
| Nothing limited the first epoch. One of 20 million cost 15 CPU-seconds of scans, and six epochs to work off. | Quick tallies set a generous limit. |
| A row that was shed after it had been sent cost 12 bytes of verdict: 100 MB in the first epoch, kept for 90 s and sent on the loop. By the code, a feed that gives up after 300 ms asks again, and each such question goes on to every proxy. | A bitmap for each parcel. |
| Copies were hedged after 200 ms and standbys after 300. With everybody late, parcels were scattered, and then pulled together again. | While the cores are the limit, every hedge waits 3 s. |
| A silent peer failed a running tally, and a busy leader handed over. | Those rules went when late work came to be raced. |

Memory was no cause. Collections took about 5 s of each proxy's run, and 1.4 s once the verdicts were small.

## What each step gained

The load leaps from 2 to 20 million for seven or eight epochs. Each row adds to the one before.

| Step | Counted in each epoch, in millions | Slowest verdict |
|---|---|---|
| Overruns count at once; late tallies are raced | 19.8, 3.1, 4.3, 1.3, 1.1, 1.3, 1.3 | 63 s |
| Quick tallies set a limit | 7.1, 3.1, 2.5, 1.9, 2.6, 2.3, 3.4 | 56 s |
| A busy leader stays | 11.9, 4.0, 3.6, 1.8, 2.3, 2.8, 1.9 | 56 s |
| Bitmaps, and no hedges | 7.1, 7.5, 7.4, 7.3, 7.2, 5.2, 5.0 | 22 s |
| A tally in a backlog has twice the time to overrun | 9.1, 8.6, 8.6, 8.3, 9.0, 8.8, 8.4 | 25 s, and over 18 s for six epochs |
| And it counts by half its time | 8.2, 7.6, 5.2, 5.4, 6.1, 6.1, 6.1, 5.5 | 24 s, and in time from the third |

Bitmaps and the hedges were not run apart. Before them the loops took up to 57% of the core and the collector 12%; after them, 27% and 3%. The fifth step was for a twofold load, where two epochs had been cut to 2.9 million.
It left a backlog that nothing corrected, hence the sixth.

Five proxies with 2 million phones shared their core with six busy loops for 90 s. They sealed every epoch, up to 54 s late, kept their leader and all tables, and took 0.6 to 1.1 million. Shedding ended within two epochs of the loops.
That needed the least limit to fall from a million reports a proxy to 100,000. With [20 loops](bug-core-16-four-failures-not-shown-again.md#no-settled-leader), idle proxies need more than their share.

## Whose pace counts

One slow proxy used to lower every share, though the others could tally for it.

| Option | |
|---|---|
| The sealer times the winning tallies | The first plan. But a new leader or a stand-in has no history, and would let the next leap in whole. |
| Put that time into the decision | Every proxy would have it, but only once the epoch is decided, which is the delay to be cured. |
| Time from the close to the decision | An election or a slow disk raises it, and shedding cures neither. |
| **Each proxy tells its own pace, and follows it only as far as a proxy in another site is no faster** | It needs no sealer, and one number in the heartbeat. A proxy that tallies for a slow one is busy for longer, so the race's cost is in its pace. |

## Each rule by itself

`ScarceCoresTest` runs the real proxies in virtual time, with scans that take time by their phones on one shared core. It can count 1,000 phones in time. Each row leaves one rule out, as measured when that rule was added.

| Without | What happens |
|---|---|
| The other site's pace | One site that is twelve times slower has half of 500 phones shed. With it, none are. |
| Counting the tally in hand | A tenfold leap is 68 s late, and not 38 s. |
| The limit from quick tallies | A fourfold leap is 19 s late and a tenfold one 38 s. With it both are within 15 s. |
| Counting the phones that are still carried | After the load has fallen, tallies seem slow for their reports, and shedding starts again: 3 to 11% of two epochs. |
| Telling a backlog apart | After a tenfold leap, three epochs take 49% of the best rate. |
| Waiting 3 s to hedge | Parcels get a third holder. |

## Wrong guesses

- **That intake starved the loop.** Taking in 20 million cost the loops a third of the core. What starved them was the verdicts of rows that would never count.
- **That the limit should rise by the root of the spare time**, since more reports also slow a tally. From 70% of the best rate, that let in only 77 to 81%. It now rises in proportion up to twice, and by the root beyond.
- **That a quick tally should limit nothing.** It has more overhead and fewer threads, so it does understate the pace. But a leap that is shed for one epoch costs less than one that is late for six.
  So it allows half as much again as it shows, or as was ever tallied in time, and under a million reports a proxy it still limits nothing.

## Not tried

- A lower priority for scans. Beside other busy programs they would starve, and the cluster would shed for nothing.
- Cutting the epoch in hand, and scanning it again. That throws away the work that is scarcest.
- Projecting an epoch's rate forward once it has overflowed. The proxies still take in about twice what a first epoch admits, but a feed that sends in bursts would be shed to nothing.

## Why single epochs fell to half

`checker/record/overload.py` showed it again, with each tally's time logged. From 2 to 24 million phones, the epochs counted 7.6, 4.6, 2.0, 2.6, 2.7, and then about 5 million.
The leap's first tally took two to three times as long for each report as later ones, and the second shared the core with the first's much larger second scans. Both were believed.

| Cause | Cure |
|---|---|
| The first epoch took half as much again as quick tallies had shown. That risk is meant to keep an epoch whole, and this one was shed anyway. | Once an epoch is shed, it takes what was shown. |
| A tally of new phones passed for the steady pace. | A new phone counts as two. |
| A tally in a backlog counted by half its time, however large the epoch before. | It counts by its share of the two epochs' reports. |

Neither allowance can make a tally count as quick. The three were not run apart. Together they made that run 5.3 to 6.1 million in every epoch, and its slowest verdict 18.9 s, from 27.5.
In virtual time, with a new phone at three times the cost, the least epoch was 34 to 90% of the best rate, and is now 98% or more (`ScarceCoresTest`).

Two later runs kept only 71 and 74% of their best epoch. Those dips came three to five epochs in, while a build shared the core, so they may be the core's own speed. That was not shown.

| Load, in millions | Epochs | Counted: mean, least | Most within 15 s | Slowest verdict | Epochs over 15 s |
|---|---|---|---|---|---|
| 2, then 11 | 8 | 4.9, 4.1 | 5.5 | 15.6 s | 2 |
| 2, then 22 | 8 | 5.5, 4.4 | 6.3 | 22.3 s | 3 |
| 2, then 24 | 8 | 5.5, 5.3 | 6.1 | 18.9 s | 1 |
| 22 from a cold start | 10 | 5.1, 4.2, after a whole first epoch | 4.6 | 39.0 s | 8 |

**The cost** is at a cold start. Its first tally is excused too, so less is shed while it is worked off: counts were late for eight epochs, where five had been.

## At 100 million phones

`bench --rough --city country --phones 100000000 --proxies 8 --storage 12`, with 8 GB heaps, on 32 cores that ran nothing else. About 82 million reports an epoch can count. Each row is one run of 18 epochs, in which the leader and a storage server are killed.

| Options | Served from the third epoch, in millions | Slowest verdict; the last epoch's | Counts that failed |
|---|---|---|---|
| `--processes 8` | 39 to 65 | 33 s; 26 s. The simulator itself was up to 18 s late. | None |
| `--processes 16` | 47 to 74 | 26 s; 15 s | None |
| `--processes 16 --server-cpus 0-7` | 30, then 19, then 7 to 10 for six epochs, then about 16 | 102 s; 28 s | 81%, with 503 |

No run had a gap, an `unknown` verdict or a wrong answer. The nodes' logs were not kept. The one gateway did not keep up with 1,000 counts a second: their median took 11 and 23 s in the first two rows.
The third row is [core-48](bug-core-48-a-cold-start-under-a-large-overload.md).

A run on a busy machine seemed to collapse, to 7 million an epoch. Its logs showed epochs decided in under 6 s, and 1% shed. The eight simulators had fallen 59 s behind, so their reports were refused as `late`.

## Scans before the close

Once [tables were changed as the rows came](tables-in-place.md), the pace saw only the little that was left after the close. It believed in five to ten times what the cores could do.
A backlog then has no early scans, so the pace fell to half of what they could. [At 100 million phones](country-on-eight-cores.md#at-100-million) it swung between the two.

Each row is one run of `overload.py`, with a leap from 1.5 or 2 million to 14, on a busy machine.

| Rule | Counted in each epoch, in millions | Slowest verdict |
|---|---|---|
| Only the time after the close | 14.0, 8.7, 8.4, 3.8, 3.7, 3.4, 3.0, 2.9 | 67 s |
| **Failed:** that time counts double | 14.0, 11.1, 10.9, 11.0, 3.2, 3.3, 3.0, 2.7 | 86 s |
| The tallier's early passes are timed too | 7.9, 6.4, 5.3, 4.9, 2.9, 2.8, 2.8, 2.6 | 68 s |
| The same, without huge pages | 8.9, 5.4, 2.0, 1.9, 1.9, 1.8, 2.0 | 46 s |
| With them; a new phone counts as 2.5, and early scans stop once the share has fallen by a fifth | 4.9, 4.7, 4.3, 4.3, 4.2, 3.9, 3.9, 4.3, 4.8, 4.9 | 35 s, and in time from the sixth |
| **Chosen:** a tally may take 5 s in all, not 3.5, and a new phone counts as 3.5 | 3.8, 3.4, 3.1, 3.1, 3.3, 5.2, 5.2, 5.7, 6.6, 6.8, 6.7 | 26 s, and in time from the fourth |

- No fixed factor serves, since the part that is left for the close depends on how many phones move.
- Passes run every 2 s by the cluster's clock, talliers together and standbys in between. Short passes at any moment would not overlap, and each of the proxies that share a core would time a whole one.
- In a leap, early scans put every phone that came into both tables, only to shed most at the close. That first tally took 35 s. The fifth row's two rules were not run apart.
- An epoch may pass its forecast by 5% before the pace lowers its share, so that a steady overload does not change it late.

With that rule, a leap's first five epochs counted about half of the best rate, where the target is 80%.

## One measure for the pace

It also shed [while the cores were half idle](bug-core-49-shedding-after-a-kill.md). The pace now goes by the time in which any scan of an epoch was running, split among the epochs in hand (`ScanTimes`).
That may be three quarters of an epoch. The tally's 2 s count only if nothing kept early scans from preparing it. In a leap, those begin with the share that the epoch seems bound to end with.

Each row is one run of `overload.py` on a busy machine, and adds to the one before. From the fourth on, scans were faster, and up to the eighth the standby was one that has since been taken out. The core could then count about 12 million.

| Rule | Load, in millions | Counted in each epoch | Slowest verdict |
|---|---|---|---|
| The pace is in proportion to the spare time | 2, then 24 | 7.8, 7.6, 7.1, 5.9, 5.5, 5.5, 5.5, 5.5, 5.6, 8.7 | 43 s |
| **Failed:** the same, under a profiler | 2, then 24 | 11.6, 9.0, 8.0, 7.4, 4.8, 5.8, 3.2, 5.9, 5.2 | 82 s, and no better by the end |
| Past 2.5 times, by its root; no rise in a backlog | 2, then 28 | 7.5, 7.2, 6.7, 6.9, 6.6, 6.9, 6.6, 7.1, 6.8, 7.0, 9.2 | 34 s |
| The same | 2, then 32 | 8.5, 8.8, 8.8, 8.2, 4.3, 4.4, 8.9, 8.0, 8.4, 9.2 | 42 s, and never under 16 |
| **Today:** scans overrun at 20 s, not 15; a backlog lowers the pace by 8% | 2, then 32 | 9.0, 9.0, 6.7, 6.6, 6.7, 6.0, 5.8, 6.2, 11.5, 12.7, 12.7 | 41 s |
| The same | 2, then 16 | 8.8, 8.8, 8.7, 8.6, 8.5, 7.8, 8.1, 7.8, 9.0, 12.0 | 31 s |
| The same, with heaps of 8 GB, since 4 had become the limit | 6, then 24 | 12.7, 12.7, 11.8, 12.2, 12.1, 11.1, 10.7, 11.0, 11.0, 11.1 | 38 s, and 24 at the end |
| The same | 6, then 44 | 9.6, 4.8, 3.4, 3.7, 3.1, 3.0, 3.1, 2.9, 2.9, 2.9 | 47 s |
| **Not merged:** a backlog with far more time than it needs may raise the pace. Standbys scan again. | 5, then 36 | 12.5, 10.2, 9.3, 8.6, 8.7, 8.5, 8.7, 8.0, 7.9, 7.9 | 58 s, and 20 at the end |
| The same | 5, then 18 | 16.3, 14.1, 14.4, 5.0, 4.9, 4.7, 4.9, 4.8, 5.2, 6.3 | 68 s, and 30 at the end |
| **Not merged:** a rise adds at most 30% of what the scans have time for | 5, then 18 | 8.8, 8.8, 8.2, 8.6, 7.4, 7.3 | 33 s, and 16 at the end |

- **A wrong guess:** that a light load's scans show the pace. They are short, so they have the core to themselves, and the best of three is a lucky one.
- A leap's first epoch took 25 to 34 s of scans, three to five times a steady one's. In the profiled run, a quarter of the CPU went into fresh memory, and a quarter into the loops.
- In a backlog, neighbouring epochs get each other's time: 10.3, 6.0 and 11.5 s for equal loads. The best of them then hid a backlog that never ended, hence the 8%.

## What is left

**The 80% held in one run at twice the capacity, from half of it. It is missed at four times, and from a sixth.** The first epoch's overrun lowers every share that is queued behind it, and no share can rise again.

Counting more has its price. A leap is now late for five to ten epochs and its verdicts take up to 68 s, where it was three and 26 s. **That is a regression:** at about 70 s an epoch would be a gap. Today's rule lets in the same first epoch as the two slowest of those last rows.
The last row halves the delay, but fails three of `LargeEpochsPaceTest`'s cases by shedding more. Cheaper new phones would help both. The first epoch after the fall is still shed by the old forecast.

That was release 0.5.0. A leap is now [shed by the cost of its new phones](bug-core-16-four-failures-not-shown-again.md#a-leap-and-the-cost-of-new-phones).

## The limit of a proxy in release 0.7.0

Each report is on two proxies. The cluster [sheds](../docs/guides/sending-reports.md#overload) phones when a proxy is offered more than its limit, which `throng_capacity_reports` shows.

- **Memory.** A proxy takes one report an epoch for every 500 bytes of heap, and carries 1.75 times as many phones.
- **Cores.** It takes what it can scan in three quarters of an epoch and tally within 2 s, and at least 100,000.
  With over four cores, it scans on all but one; `-Dthrong.proxy.scanThreads=N` leaves more for other nodes.
  A tally of 5 s, or scans of 20 s, lower it at once. This limit holds only when proxies of two sites reach it.
- **The network.** If an overload fills its links, it takes 40% of what they carried. To set a limit yourself: `THRONG_PROXY_OPTS=-Dthrong.proxy.maxReports=20000000`.

At the start, a proxy takes a million reports for each core, and at least 4 million, until its first scans show time for more.
If the last load was large, or a new cluster serves a country, a proxy first warms up for about 10 s, and is not ready meanwhile.
Proxies with a twelfth of a core each keep working. With a thirtieth, epochs are a minute late or become gaps.
`-XX:+UseTransparentHugePages` gives the heap huge pages. A proxy's warning about `ThreadPriorityPolicy` is harmless.
