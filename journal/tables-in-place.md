# Phone tables that are changed in place

## The problem

The [sorted tables](phone-tables.md) did all their work after the close, for every phone that they remembered. So 40 million phones did not fit on 8 cores
that were half idle, and a network's feed, on which 8% of phones report in an epoch, paid for all of them.

A prototype with fewer rules had taken half the sorted scan's time, with a standby that cost nothing. The aim was 185 ns a report for both holders.
**That is missed about fourfold.** On GPS the new tables take about as much CPU as the old. They leave a quarter of it for after the close, and take a third as much on a network's feed.

[Later work](a-reports-cost.md) took a quarter off the figures below.

## The design

| Part | |
|---|---|
| Entries | One cache line a phone, with its state at named places, found through a hash index (`PhoneEntries`). |
| Alarms | The rule says for how long each result holds. A byte a phone finds those that are due (`PhoneRule`, `Alarms`). A change of share wakes only the levels between the two. A change of places, exclusions or rules wakes all. |
| Standing | All that a silent phone adds to any count is one long. Sums are kept from epoch to epoch, and changed by the differences (`StandingSums`). A proxy's sums are made afresh if it stops tallying one of their shards. |
| Draft | Rows are applied as they come, under a guess at the terms. A phone's result follows from its old entry and its rows alone, so a second row settles it again from the undo log. |
| Losing | The log is played back. If an earlier attempt then wins, it is made again. |
| Plain reports | Nine GPS rows in ten take a short cut with no branches. |

The sorted scan is in `rivals`. `SameBytesTest` holds tallies, sources' counts and verdicts to it, through wrong guesses, losing attempts, copies, gaps, shedding and changes of ground.
It caught seven of eight planted bugs, and `RationedSleepTest` covers the eighth. The two scans share the rules of places, so 20,000 epochs were also compared once with the commit before.

## What it costs

`./study ScanBenchmark`, in ns a report. The machine was busy, and equal runs differed by up to a quarter, so compare within a row.

| Arguments | Tallier | Of which after the close | Standby | Sorted tallier | Sorted standby |
|---|---|---|---|---|---|
| `country 200000000 1 16 gps`, three runs | 402 to 417 | 103 to 124 | 306 to 386 | 414 to 461 | 373 to 450 |
| `halvern 4000000 85 24 gps` | 239 | 43 | 207 | 182 | 174 |
| `halvern 3000000 128 12 crowd`: 4 km², with 45,000 in a hectare | 268 | 36 | 228 | 211 | 176 |
| `country 100000000 3 60 network` | 1,542 | 784 | 849 | 3,627 | 3,095 |

So a city costs a quarter more than it did. With few shards the standing tally has nearly a cell for each phone, which overstates the part after the close.

A holder takes 149 bytes a phone on GPS and 89 on a network's feed, against 63, without rows and visitors. So a heap has room for two fifths as many reports.
Real proxies with 16 million rough phones had 539 to 553 resident bytes a phone for both copies.

### Each change

The tallier's time as a multiple of the sorted scan's in the same run, on the rough country.

| Version | |
|---|---|
| Every row through the whole rule; `VarHandle`s on heap or direct buffers | 1.70 |
| Direct `LongBuffer`s only; loops that only fetch; places in flat arrays | 1.24 |
| A second row replaces the first, which is not read again | 1.06 |
| Alarms of a byte, not a long; a short cut for phones at rest | 1.00 |
| That short cut for changes of cell and for movers too | 0.97 |

| Tried | Result |
|---|---|
| Buckets that fit the cache | They pay only when a whole epoch is applied at once: 30 ns against 45 for a lookup and update, before the sort. With a tenth of the rows it was 40 to 42 against 47. The grace is 8 core-seconds on 8 cores, so the work can't wait for it. Shards stay the tasks. |
| Pages on the heap; `Unsafe`; batches of 96 or 1,024; more inlining | Nothing above the noise |
| Huge pages | Up to a fifth, and nothing in other runs |

The wrong guess was that skipping phones would pay on GPS. Three in four report, and a merge streams through memory where each lookup waits for two misses: 76 ns. The prototype took 165 to 183 ns
beside these runs. It has no undo log, and its cells cost 5 ns against 18 and its places 4 against 20.

## The standby

All three were built, and give the same tally. The losers are `FollowingStandby` in `rivals`. They get from the tallier a journal of each entry that a plain report does not explain: 8 bytes a report.
These are the three runs of the first row above.

| Standby | Its ns a report, with the journal | Both holders | A hedge or takeover, after the close |
|---|---|---|---|
| **Scans as the tallier does** | 306 to 386 | 710 to 800 | 75 to 97, and new sums |
| Applies plain rows to a bare table | 160 to 170 | 560 to 590 | 390 to 400 |
| Keeps five epochs' parcels | 38 to 44 | 440 to 460 | 910 to 1,130 |

Kept parcels do hold an hour's carry, which we had doubted: a phone is settled again within 40 s of a plain report, and is then in the journal.

The first was chosen for its slack. It needs nothing from a tallier that may be dead or behind a thin link, and has its own verdicts. Its hedge costs about what the late tally does.
The last one's costs ten times that: 15 to 19 core-seconds for one proxy of five at 100 million phones, just when cores are short. The followers' figures leave out sending verdicts and visitors. The second was later [built in full, and lost on real processes](following-standby.md).

The price is two fifths of the tables' CPU. Keeping parcels is the largest gain that is left, if hedges can be rationed by their cost.

## A share that falls

Real processes showed what the benchmark could not. While proxies shed, an epoch's share falls many times, and each fall undid all early work. The tally after the close then took 1.3 to 2.5 s, not 0.3, so they shed more.
A standby's work was undone too, since the decision's own share made its terms differ. Now a draft keeps its first share, and at the close settles again only the phones that the last one sheds.

## Small heaps

A tester ended all three proxies of 256 MB with a twofold overload. Each of a shard's six arrays took a whole slab of 256 KB, or up to 190 MB a proxy, and early scans held entries for phones that were then shed.
Pages are now 32 KB. Early scans stop at three quarters of the memory for reports, and there are none under the feed clock.

## What is left

- Changes of places or exclusions, and a copied table, have every phone settled once.
- Visitors' runs are merged after the close, and all of them once an hour.
- A phone that has yet to prove a `min_stay` is settled in every epoch.
