# One account of a proxy's memory

## The problem

Release 0.7.0 allowed a report 200 bytes and a phone 80, which are averages, and measured its tables only after each epoch. Nothing asked before it allocated.
[A lost site](bug-core-74-a-lost-site-ends-a-surviving-proxy.md), [changing ids](bug-core-75-changing-ids-end-every-proxy.md) and [a long grace](bug-core-79-a-long-grace-ends-every-proxy.md) each ended proxies within the stated limit.

A phone's entry and index take 72 to 80 bytes. A scan that settles it in full takes 96 more until the epoch is decided, and it does so for every phone that moves, runs out or is shed.
So the cure for full tables, shedding, needed more memory than the tables themselves.

## The options

Only the last was built. The others were ruled out by counting.

| Option | Why not |
|---|---|
| Reserve each scan's worst case | It must take every row for a new phone. At the stated limit that comes to 1.1 heaps, so the limit would fall, and a steady load uses under half of it. |
| Scan without an undo log when memory is short | Both holders may be asked for the same epoch under different shares. If both had spent the last table, acknowledged reports would be lost. |
| Throw from the pool when it is full | A scan changes entries in place, and can't be undone from the middle of a batch. |
| Go by the collector's figures | They are right only after a full collection, and no seeded test could replay them. |
| **Ask before each batch, and undo a scan that does not fit** | Chosen. Scans could already be undone, since attempts lose races. |

## The account

The sizes here are those of its first version. [They have since grown](most-of-the-machine.md).

`MemoryAccount` has four fifths of the heap's size, beside the heap. The rest of the direct memory is the network's. The pool notes each page and parcel there.
Each kind of work may fill it to a level of its own, so what can best be done without stops first.

| Work | Up to | Without room |
|---|---|---|
| An early scan | 10/16 | It stops, and the tally does the rest. |
| A journal, on either side | 14/16 | The standby scans. |
| A feed's reports | 15/16, of which a fifth of the account is always theirs | `overloaded` |
| A tally | 15/16, and 16/16 on a second try | It is undone, and the epoch's share is halved. |
| A standby's scan | 16/16 | That shard's table is copied later. |
| Parcels from another holder; a table lent to one | 16/16 | The caller tries again. |
| A takeover | 16/16, and 9/16 for all tables | It waits, and phones are shed until it fits. |

A scan asks between batches of 256 phones, so each thread can pass a level by a few pages. Three things don't ask: a decided table that is made again, flows' 16 bytes a phone, and the reports that a resting standby keeps. The account counts them, so other work makes way.
Buffers of under a page are not counted. They come to about 20 MB at most.

The limits follow from the account. The rows' fifth holds three epochs and their links, which is a report for each 500 bytes of heap. What is left of a tally's level holds 168 bytes a phone, which is 1.756 times as many. Both are as before.
To raise them, make those costs smaller or the account larger. A load that is worse than they assume is then shed, and ends nothing.

## What had to change with it

- **Shed phones take no undo log** (`ShedPhones`). They leave the counts at once, but their entries are written only when the epoch is decided, by settling them again. A bit for each hides them meanwhile. One at rest still takes 8 bytes for its change of the tally.
- **A standby keeps each table before it scans the next.** Its epoch is decided, so it never needed all undo logs at once.
- **Tables that are still to be fetched count.** A survivor scales its own by the phones that the last decision names. So it sheds in the next epoch, and not once it has them all.
- **Idle pages are joined into slabs again** when rows need them. Otherwise one large scan would keep its memory from the rows for good.
- **One phone's rows are read onto the heap at once,** so a scan reserves 128 bytes for each.

## The heap

Visitors and flows may keep a quarter of the heap, and the places' counts in each shard now count towards it. A tally reserves [what its visits add](bug-core-75-changing-ids-end-every-proxy.md#the-fix-shed-a-load-within-the-limits), of what is left of a half.
The first fix had none of this. With proxies of 256 MB, 20,000 places, flows, and new ids at three times the limit, two of three then ran out of heap. A histogram showed a million trails, and counts by shard and place that each scan kept twice.

That run also showed that shedding did not shrink such tables. A place goes on watching a phone at rest for as long as it is shed, so its entry stayed. From cluster version 8, crowded tables stop watching the phones that they drop.
In a shorter run of the same load, the most that a full collection left fell from 224 MB to 182, of 249. The count was whole 40 s after the load ended. That is one run each.

## Wrong guesses

| Guess | What happened |
|---|---|
| The tables that are here show the size of the others | Only if shards are alike. A test with ten large shards shed twice over, to 27%. |
| A smaller share always fits | Under the feed clock, tables crept up to the tally's level, and then no share fitted: it was halved 13 times. Hence the last sixteenth for a second try. |
| Entries that only places remember should count as needed phones | Crowding is settled an epoch ahead, so they were still there at the next measure, and the share fell twice. They count towards crowding alone. |

## What it costs

- A tally that does not fit is made twice, and halving sheds more than it must. In the run with changing ids, two epochs of ten took 30% and 12% of the phones where about half were planned, and were countable within 3.9 s.
- A replay whose tables outgrow the account is now shed, where the proxy used to exit.
- A shed phone with no row is settled twice. The scan's time was not measured again.

## What is not in the account

- The tally's cells, verdicts, the places' index and the ledger are on the heap with no reservation. So is what a decided epoch adds to flows, up to 64 bytes for each phone that leaves its table. With 20,000 places a proxy needs about 60 MB before any report.

## A voter that dies beside a lost site

Five voters have lost two with the site, so a third stops the ledger. When it is started again it waits for a third other voter, and that is needed.
It must assume that its disk has forgotten an entry. The two that answer can't tell whether it and the lost site decided an epoch, and to decide that epoch again would cloak it twice.

We ran that once, on real processes. Closed windows kept their answers, and `status` named the voters that were awaited. With `node recover --without` the lost two, counting went on after four gaps, with every carried phone.
