# What a report costs its tallier

## The problem

[The tables that are changed in place](tables-in-place.md) cost a tallier as much as the sorted scan on a country, and a quarter more on a city. The aim was 185 ns a report for both holders.
**The tallier now takes three quarters of what it did, and alone still misses that aim:** 236 ns against 315, on a busy machine. Verdicts add 5, and [a journal for the standby](following-standby.md) would add 15.

## The method

Equal runs differed by a quarter, which had hidden real gains: that entry found nothing in `Unsafe`. So two builds were loaded into one JVM with a proxy's flags, and took the same recorded parcels in turns of about 30 ms.
Each figure is the median of the ratios of their threads' CPU over six or more epochs. It is good to about 3%, and leaves out the collector. The builds' tallies, sources' counts and verdicts' totals had one hash in every run.
The load is 6 shards of 100 million rough phones, unless another is named. The machine's load average was 35 to 75 on 32 cores. `./study ScanBenchmark` makes the same loads for one build.

## The roofline

| Measured, in C | ns |
|---|---|
| A cache miss, in a loop that does nothing else | 12 |
| About 100 instructions | 8 |
| Both in one loop | 77 |

Misses overlap only as far as the processor's window reaches, so a loop that misses must do nothing else. A plain report needs two misses, for the index and the entry, 70 bytes of streaming, and about 300 instructions: 55 ns.
Of 100 rows, 90 are plain. But 15 phones go through the whole rule, 9 take a step among the places, and about 20 change their cell. With those the floor is near 90 ns, by estimate.

| Where the time goes now | ns a report |
|---|---|
| Finding the entry; of which the two misses | 40; 29 |
| Reading rows and entries, and writing entries, the log and outcomes | 39 |
| Cells, and whether a place is near | 23 |
| The test for a plain report | 5 |
| The whole rule and places, for 15 phones in 100 | 65 |
| Dealing, sorting and merging the changes of cells | 33 |

## Each change

| Change | Its CPU, against the build before |
|---|---|
| `Pages` checks an index once and goes by address. A buffer takes about 24 instructions a load, and a miss cost 23 to 26 ns, now 14 or 15. | 0.84, by taking it out of the next row's build |
| Four places share a home in the index, and are searched with no branch. Second rows go with first ones. The undo log keeps 40 bytes of a plain phone, not 80. | 0.82 with the row above, so almost nothing alone. **123 bytes a phone, from 151.** |
| New rows and their entries are columns (`NewRows`), so the test for a plain report is vector code: 5 ns, from 19. The index has wider tags, and visitors are fetched ahead. | 0.90 |
| Tallies are merged in memory that is used again, with no branch for short numbers | 1.00. It allocates 22 bytes a report after the close, from 42. |
| The test for a place nearby is three short loops. Candidates have a mask, and all their lines are fetched ahead. | 0.95 |
| Counts by tile are merged in order, and not hashed again in each epoch (`TileSum`) | 1.00. On a network's feed the hashing had been a quarter of all. |
| Changes of cells are dealt into partitions as they come, off the heap (`CellChanges`) | 1.00, but 54 ns after the close, from 67. That part sets [the pace](overload.md). |
| Plain reports are taken in an epoch that settles every phone, as after a takeover | 0.73 of such an epoch |

| All together | ns a report: before | Now | Median ratio | After the close: before | Now |
|---|---|---|---|---|---|
| The country | 315 | 236 | 0.76 | 71 | 54 |
| Halvern, 43 shards of 4 million | 214 | 160 | 0.73 | 35 | 30 |
| The same, with AVX2 only | 171 | 131 | 0.76 | 29 | 24 |
| The same, with the quick compiler only | 467 | 307 | 0.66 | 59 | 46 |
| 3 million on 4 km², with 45,000 in a hectare* | 248 | 187 | 0.76 | 29 | 28 |
| A network's feed, 3 shards of 100 million* | 1,397 | 986 | 0.74 | 674 | 367 |

\* Without the last two changes.

The steps multiply to 0.70, and the whole measured 0.76; believe the whole. A table's first epoch costs what it did, 700 to 1,000 ns.

| One run of `ScanBenchmark` | The tallier | The sorted tallier |
|---|---|---|
| `country 200000000 1 16 gps` | 285 | 413 |
| `halvern 4000000 43 20 gps` | 177 | 177 |
| `country 100000000 3 60 network` | 1,074 | 3,428 |

## What failed, and wrong guesses

- **Hiding misses under arithmetic** was the first plan. The third row of the roofline ended it.
- **The undo log's traffic** looked dear. Halving it saved memory and no time.
- **Mispredicted branches** were blamed for the merge of tallies. Numbers with no branch changed nothing.
- Batches of 128 rows, one loop for all of an entry's longs, and fetching the alarms ahead gave 1.00, 1.00 and 1.02.
- The compiler's loops were about twice as long as we had counted: 81 instructions for a cell, and 145 to store a report. The old test was not inlined at all.

## The price

`Pages` uses `Unsafe`, through Agrona. Later JDKs deprecate that, and their foreign memory API would replace it in that one class. Every index is still checked (`PagesTest`).
The vector loops are the compiler's choice. If one grows too long, it silently becomes scalar code again.

## What is left

- A heap's capacity is unchanged. A row that is not plain still takes as much memory as before, and a network's rows are nearly all such.
- No part is over a third of the whole. Cells in vector code, and a short cut for plain rows of watched phones, might each save 5 ns. Neither was built.
- The merge of tallies reads and writes every cell that has a phone, after the close.
