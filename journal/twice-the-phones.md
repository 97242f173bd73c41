# Twice the phones on the same machines

The aim is 300 million phones on nine proxies through a site's loss, and 100 million on eight cores through a kill.

## Where the time went at first

The table of the full size is that of 0.7.0: 120 million rough phones on nine proxies of 8 cores and 32 GB, over 39 epochs with no fault.
The second is of `2b1bc60b` on one machine: `bench --rough --city country --phones 24000000 --storage 6 --server-cpus 0-4`, over six epochs. Its Xeon's other cores were overloaded meanwhile.
Times are seconds after the epoch's end, and medians over the epochs. The limit is [counted as before](where-the-time-goes.md#the-first-table-200-million-rough-phones).

| Phase | Nine machines: half | Eight of nine | The last | One machine: half | Four of five | The last | The limit |
|---|---|---|---|---|---|---|---|
| The close, after a grace of 1 s | 1.02 | 1.04 | 1.05 | 1.03 | 1.04 | 1.04 | 1.00 |
| Talliers have their parcels | 1.05 | 1.06 | 1.07 | 1.10 | 1.11 | 1.11 | 1.00 |
| Scan | 1.14 | 1.16 | 1.19 | 2.17 | 2.28 | 2.41 | 1.12 |
| Cloakers have the tallies | 1.27 | 1.29 | 1.30 | 2.47 | 2.47 | 2.48 | 1.17 |
| Cloak | 1.32 | 1.35 | 1.37 | 2.88 | 2.91 | 2.92 | 1.21 |
| The sealer has judged | | | 1.53 | | | 3.20 | 1.24 |
| The ledger has decided | 1.61 | 1.62 | 1.65 | 3.28 | 3.28 | 3.29 | 1.26 |
| Storage has the manifest | | | 1.82 | | | 3.78 | 1.29 |

| The cores | Nine machines | One machine, with standbys that scanned |
|---|---|---|
| Computing | 8.5% | 83% |
| The kernel, and sending | 6.9% | 6% |
| On disk | 0% | 0% |
| Taken by the hosts | 3.9% | 0% |
| Waiting | 81% | 11% |

Neither has a tail. **The nine machines waited, and shed at a limit of memory** that left two thirds of it free. So that limit comes first.
**The one machine computed.** It took ten epochs to admit its phones, a report cost the proxies 1,203 ns, and the gateway took 0.94 cores. So there the work must shrink: new phones, the standbys' second scan, and what does not grow with the load.

## On separate machines

**The question, which one machine can't answer.** Do nine proxies of 8 cores and 32 GB serve 300 million rough phones whole, through the loss and the return of a site? If not, what binds first?
One machine has under half of their cores and memory, and the simulators alone need over 40 cores.

**The answer is no: they serve 180 million so, and at 220 million they shed for a minute.** Memory no longer binds. The links do, and how their limit is judged.

The proxies were in three sites 10 ms apart, with default options and 10,000 places. Six storage servers had one core each, and a gateway six. Twelve machines ran 48 `simulate` processes.
All were virtual, on EPYC hosts that took up to 14% of their cores. Their traffic went through tunnels on those cores, in which a proxy sent 85 to 190 MB/s at most. Each row is one run, in which the leader's site was cut off and lost its power.

| Phones, and the build | On nine | The loss | The return |
|---|---|---|---|
| 300 million, `acee7c1e` | Whole for 50 s, and otherwise a sawtooth between 14% and 97%, with half the cores idle | About 30% were served | None: our copy of the nodes' folders had not been synced |
| 300 million, `e1609b71`, with the limit of links patched out | Whole and steady, and published after 2.9 to 3.4 s. The feeds were up to 20 s behind for the first 100 s. | 96% for want of room in the tables, after 5.1 to 6.8 s. The feeds fell 3 s further behind in each epoch, and after two minutes it collapsed. | The same |
| 220 million, `a3bd3b21` | Whole from the fourth epoch | 3.3, 3.4 and then **5.3 s. Seven epochs shed, up to 41%,** by the limit of links. The six then served it whole, within 3.5 s. | Nothing was shed, and the worst took 3.8 s |
| 180 million, `a3bd3b21` | Whole from the third epoch | **Nothing was shed, and the worst took 3.5 s** | Nothing was shed, and the worst took 2.8 s |

In the last run none of 190,000 counts failed, p50 was 2.9 ms and p99 19 ms. Three answers were checked by a scan, and were right. The servers used a core for each 14 million phones, and a proxy was at most 15 GB resident.
Of the first run's 280,000 counts none failed, and three were checked. The other two runs' answers were not checked.

**Wrong guesses.** We expected memory to bind first, and no proxy passed 22.5 GB. The first run then suggested that the limit of links is only a false alarm. The second showed that it was on nine proxies, and is not on six.

## Where the time goes now

These are 14 epochs of the run of 220 million, with no fault.

| Phase | Half had finished | Eight of nine | The last | The worst epoch | The limit |
|---|---|---|---|---|---|
| The close | 1.05 | 1.05 | 1.06 | 1.09 | 1.00 |
| Talliers have their parcels | 1.09 | 1.11 | 1.15 | 1.29 | 1.00 |
| Scan | 1.19 | 1.25 | 1.32 | 1.48 | 1.12 |
| Cloakers have the tallies | 1.39 | 1.40 | 1.46 | 1.64 | 1.17 |
| Cloak | 1.42 | 1.43 | 1.52 | 1.68 | 1.21 |
| The sealer has judged | | | 1.75 | 2.13 | 1.24 |
| The ledger has decided | 1.95 | 1.97 | 2.00 | 2.40 | 1.26 |
| Storage has the manifest | | | 2.22 | 2.68 | 1.29 |

In that run's last minute the proxies' cores spent 14% computing, 12% in the kernel and tunnels, and 70% waiting; the hosts took 2%. The last scan was mostly one proxy's, the same in each epoch.

## The country

`bench --rough --city country --phones 60000000 --storage 12 --server-cpus 0-7 --warmup 130s --duration 50s --samples 3 --seed 733`, with the kill, three of each in turn. No measured count failed, and every checked answer was right.

| | 0.7.0 | `6eb4375a` |
|---|---|---|
| Every gate held | No, yes, no | Yes, yes, yes |
| Reports served, % | 92.7, 100, 100 | 100, 100, 100 |
| The first whole epoch | 17, 12, 6 | 5, 5, 5 |
| Million phones a core | 10.8, 13.8, 14.3 | 15.3, 15.7, 14.4 |
| The proxies' ns a report | 909, 664, 663 | 623, 610, 664 |
| Their resident bytes a phone | 485, 457, 472 | 429, 425, 431 |
| Count p99, ms | 45.5, 19.3, 23.2 | 14.3, 13.3, 16.6 |
| The slowest report to be countable, s | 15.1, 13.4, 13.0 | 13.4, 12.7, 14.2 |
| Counts refused in the warm-up | 5,849, 2,925, 3,819 | 3,260, 0, 2,024 |

On a quiet host 0.7.0 can serve 60 million too, so **the gain is mostly in how surely and how soon.** A core serves 11% more at the median, which is less than the old runs differ among themselves.
An earlier commit of this work overshot at 70 million, and was 59 s late. [The guards against that](shedding-only-what-does-not-fit.md) have run only in models.

## The city

`bench --rough --history 14d --places 300 --board`, three of each in turn, on 32 EPYC cores. No count failed, and every checked answer was right. The first old run's host was busy.

| | 0.7.0 | `2432fc64` |
|---|---|---|
| Million phones a core | 1.94, 1.82, 1.93 | 1.78, 1.91, 1.86 |
| The proxies' cores | 0.64, 0.69, 0.67 | 0.66, 0.65, 0.66 |
| The gateway's | 1.00, 1.10, 1.00 | 0.97, 0.94, 0.97 |
| Storage's | 0.42, 0.41, 0.40 | 0.62, 0.51, 0.53 |
| Count p99, ms | 13.5, 14.8, 11.0 | 12.4, 11.3, 12.2 |
| A board, ms | 161, 188, 135 | 98, 87, 89 |

So the board is quicker, and a core serves no more than in 0.7.0. Most of [what the fixes had cost](cost-of-0.8.0.md) is won back, and storage still takes a quarter more. Two small gains were undone after that commit: rarer probes, and reading light bodies in groups.

## Against the first version

`bench --warmup 60s --duration 40s --samples 5`: four million punctual phones, and no history. The two ran side by side three times, on eight Xeon cores each, while the feeds were timed on the others. No checked answer was wrong.

| | `3152165a` | `024d3080` |
|---|---|---|
| Million phones a core | 1.49, 1.04, 1.25 | 2.52, 1.81, 2.29 |
| The proxies' cores | 0.56, 0.82, 0.65 | 0.73, 0.92, 0.79 |
| Count p99, ms | 145, 706, 259 | 7, 307, 12 |

## What stands in the way

- **Of 300 million: the links.** Six proxies must each send 103 MB/s of copies alone, by count, beside journals and the tables that restore a second holder. The slowest machine sent 85. Smaller rows between proxies would help, and were not tried.
  At 220 million the six had the links for the steady load. The shedding came while tables were being copied, and was not traced further. Whether the tables now hold 300 million on six was not run again.
- **Of 100 million on eight cores: the scans.** [Standbys don't rest near the limit](shedding-only-what-does-not-fit.md), since a takeover would not fit, and so each report is scanned twice. [A steady scan](cheap-new-phones.md) costs about what it did.
- **Of the feeds:** [no part stands out](what-a-feed-costs.md#the-second-attempt).
