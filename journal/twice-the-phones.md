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
