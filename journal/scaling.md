# How peak load grows with machines

## The problem

Twice the proxies should take 1.7 times the reports a second, and twice the storage servers and gateways 1.7 times the counts.
Counts had been scaled on one machine only. For proxies there was one pair of runs, 1.9 million with three and 5.8 million with six,
which could not be true.

## The machines

These were 48 separate virtual machines with AMD EPYC cores and 4 GiB a core: 40 with one core, 4 with two and 4 with eight.

- A loop of multiplications and stores ran at 570 to 1,137 million a second, depending on the machine. So each round used other
  machines. Sizes ran at the same time or in turn, always on fresh clusters.
- Tunnels join the machines, and use their cores. On a busy proxy's machine, the proxy got about 35% of the core, the tunnel and
  kernel about 30%, and the host took away up to 23%. The rates are well under what real machines would give.
- Touching new memory took about 4 s a gigabyte.

"Busy" below is a machine's time that was not idle, with all of those included.

## Proxies

Each proxy, four storage servers and a gateway had a one-core machine. `simulate` replayed 1,200 million reports under the feed clock,
from 6 or 12 movers on one to three eight-core machines. The rate is that of the verdicts over the second half of the epochs.
Afterwards the stored weights, and a count of the whole city by epoch, were compared with the `counted` verdicts.

### Three were not slow

| Release 0.2.0, 10 million phones, 120 epochs | Million reports a second | With the cold start | Proxies busy, mean | Feeds busy |
|---|---|---|---|---|
| 3 proxies | 6.2, 7.2, 6.1 | 4.9, 5.9, 5.3 | 81-82% | 35-44% |
| 6 | 10.2, 9.0, 9.0 | 8.5, 7.7, 8.0 | 72-75% | 17-55% |
| 12 | 13.2, 12.7, 12.4 | 9.3, 9.5, 9.4 | 67-74% | 23-33% |

All nine runs counted the same 1,199,892,533 reports. In the first, three proxies gave 2.2 to 3.4 million in their first 40 s, while they
compiled and their heaps grew. The old figure came from the first 21 epochs, so it may have been such a start; it was not reproduced.
The suspects had been the collector and a full heap. Collecting took about 7% of the time, and once warm no receipt said `overloaded`.

Doubling gave only 1.4 to 1.5 times. Epochs pass here at up to 13 times real time, and they are sealed one at a time by a leader that
also holds its share of rows. With twelve proxies it was 88 to 96% busy. So the next runs had four times the rows in an epoch.

### Larger epochs found a collapse

| Release 0.2.0, 40 million phones, 30 epochs | With the cold start | Rows refused for lack of room, for each one held | Lost verdicts |
|---|---|---|---|
| 3 proxies | 4.1 | 0.3 | none |
| 6 | 3.6 | 1.3 | none |
| 12 | 3.7 | 2.9 | 80 million `unknown`, 2.4 million `unavailable` |

These are single runs. By mistake, a second, idle proxy was started on each of the twelve machines half-way, which made that run worse.
But its first three epochs had already taken 68, 27 and 23 s.

Each of the twelve held 59 million rows, which is all its room. Two copies of the five epochs that a feed could have under way make 33 million.
The rest were third and fourth copies. A replay keeps proxies saturated, so the timers that notice a dead one fired all the time: 200 ms for a
copy, 300 ms for a feed, and 700 ms for a peer. Each sent the parcels somewhere else as well, which made the proxies slower still.
Closed epochs then queued for longer than a feed's 90 s of patience, and two ended as `unknown` although they were stored.

Three things changed.

- Under the feed clock those timers are eight times as long. A replay has no deadline to meet.
- A feed with over a million reports that lack verdicts keeps two finished epochs waiting, not four.
- A feed's 90 s run only while no epoch is published.

The first two were measured together, so neither's share is known. A parcel that a full proxy refuses still moves to the next one. That makes
no extra copy, and otherwise one proxy with a small heap could stop a replay.

| `ed0ebea`, 40 million phones, 30 epochs | Million reports a second | With the cold start | Proxies busy: mean, busiest | Feeds busy |
|---|---|---|---|---|
| 3 proxies | 5.2, 5.4, 5.0 | 4.7, 4.8, 4.2 | 78-84%, 81-91% | 37-46% |
| 6 | 9.1, 8.6, 7.2 | 6.7, 7.2, 5.6 | 75-81%, 98-99% | 52-70% |
| 12 | 13.8, 14.0, 12.9 | 10.1, 9.7, 9.5 | 76-81%, 95-99% | 43-63% |

All nine runs counted the same 1,199,984,815 reports, and the other 15,185 were `sparse`. Storage and the gateway were at most 10% busy.
Attempts to seal failed 3 times in all, where they had failed 22 to 33 times a run. The runs with 10 million phones were not repeated.

### What is left

The medians give 1.67 and 1.60 times, just under the target.

- **The slowest machine sets the pace.** Shards are shared out evenly, and an epoch needs them all. With six or twelve, one machine was
  always 95 to 99% busy while others were at 51 to 70%. More machines are more likely to include a slow one.
- **A report costs more.** The proxies' own CPU for a million was 0.22 s with three, 0.26 s with six and 0.30 s with twelve. Probably that is
  because a feed's rows are split into more calls, and because a shorter run includes more compiling. In a profile of twelve proxies in
  their first minute, with 5 million rows an epoch, compiling was a fifth and collecting a tenth. Cloaking was 8% of the leader.

Letting the sealer tally only the shards that no other proxy holds as fully gave 15.2, 12.0 and 14.4 million with twelve proxies, on the same
machines as the table's. That is within the noise, so it was left out.

## Storage servers and gateways

Release 0.2.0 took 4 million phones on the wall clock. Each storage server had a one-core machine, each gateway a two-core one, and each of
three proxies a machine too. The driver had eight cores. Every search began at 1,500 counts a second for each gateway.

```sh
throng bench --dir operator --feed feed --find-peak --counts-per-second 3000 --warmup 90s --duration 150s --samples 50
```

| Storage servers, gateways | Most counts a second with p99 within 20 ms | Gateways busy | Storage busy | Driver busy |
|---|---|---|---|---|
| 10, 1 | 1,353, 2,034, 1,578 | 57-59% | at most 5% | 10-13% |
| 20, 2 | 3,675, 3,321, 2,984 | 53-64% | at most 7% | 16-24% |
| 40, 4 | 5,402, 6,000 | 50-68% | at most 7% | 23-26% |

The medians give 2.1 and 1.7 times; single rounds gave 1.5 to 2.7. No count failed, and each run checked 110 answers and every epoch's total.

- **Only the gateways matter here.** They keep the last hour in memory, so storage is nearly idle. These runs say nothing of long windows.
- **The tail is the limit.** p99 passes 20 ms while a gateway's machine is about 60% busy. Questions go to the gateways in turn, so the
  slowest one decides it.
- **The search is coarse.** It has seven trials of 20 s. Four searches ended on their highest rate that held, so those peaks may be low. In
  three the first trial missed and the same rate held later, so 90 s may not fully warm a gateway on two cores.
- The first run of the largest size shared its driver's machine with the feed of a replay that had been cut short.
