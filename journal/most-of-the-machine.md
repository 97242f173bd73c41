# Most of the machine for rows and tables

## The problem

Nine proxies of 32 GB outlived a site with about 150 million phones, while two thirds of their memory was free. For 300 million, each of six survivors must hold 100 to 105 million phones, and take 86 to 90 million reports an epoch.
The heap could grow to half of the machine, and [the account](one-account-of-memory.md) had four fifths as much. A fifth of that was for three epochs of rows.

## What each change gains

These are the limits of a proxy with 32 GiB and no options, by the account's formulas. Each row includes those above it.

| Change | The account, GB | Million reports | Million phones |
|---|---|---|---|
| Release 0.7.0 | 13.7 | 34 | 60 |
| The heap has a fifth of the machine, and the account two thirds | 23.0 | 57 | 101 |
| Rows are allowed two epochs, and their links count as a scan's | 23.0 | 96 | 101 |
| A phone that is settled in full is allowed 80 bytes for 96, since its undo log shrank | 23.0 | 96 | 112 |
| Rows have a quarter of the account | 23.0 | 120 | 104 |
| Scans are allowed what they have lately taken | 23.0 | 120 | 104 to 141; about 120 if most report in each epoch |

A twelfth of the machine is left to the system and the JVM. Links have a fifth of the heap's size, and their three budgets now add up to nine tenths of that. They were of all direct memory.
Under 27 GB the heap has more than a fifth, since a country's cells and places need up to 2 GB at any load.
A tester, which is a model, found that a proxy of 1 GB could still outgrow it, as in 0.7.0. So under 5 GB both parts shrink to leave the JVM its own, which costs a quarter of each at 1 GB.

**An operator's `-Xmx` keeps the old layout.** The manual had told those whose nodes share a machine to set it, and to give the account the rest of their machine would have ended those nodes. They get 2.1 times the reports, and a few more phones.
`-XX:MaxRAM` is the JVM's own word for a part of a machine, so it needed no option of ours. Under `up`, five proxies could each take 58 GB of a machine of 125. Now they share three quarters of it.

## What a scan is allowed

A phone that is silent and at rest takes no undo log, which was [core-76](bug-core-76-phones-at-rest-are-shed-with-room-to-spare.md). `ScanCosts` takes the least that a phone has needed in three epochs.
It goes by that for half of the tables. The other half may be a lost proxy's, which are settled in full, so they are allowed the worst.

## What left the heap

The heap had 500 bytes for each report of the limit, and now has 57. So whatever grows with the load had to shrink or leave.

| What | Was | Is |
|---|---|---|
| Visitors and flows' legs | A quarter of the heap, which would have fallen from 4.3 GB to 1.7 | A fifth of the account, 4.6 GB, in `PairRun`s. What they take lowers the limit of phones. |
| The merging of visitors' runs | In the tally. Once an hour every shard had its log twice. | When a table is kept, a few shards at a time. The gain in time was not measured. |
| Flows' stays of absent phones | Two maps, with no reservation | A table in the account. A phone takes 32 to 48 bytes there, and its entry gave back 88. |
| An epoch's changes of visitors | Kept until the next, beside their copy in the log | Dropped when the table is kept |
| Nine epochs' verdicts | 4 bytes a row that does not count, and 12 if copied from another proxy | One or two. If no row counts, that is 9 bytes a report for 36. |

## Measured

These are single runs of real processes on one machine. Phones are in 256 towns of uneven size, with 10,000 named places. A tenth move, and 86% report in each epoch.

**One survivor's share.** Three proxies had 32 GiB each and ten cores between them, so epochs were 15 s. One was killed in the second epoch, and each of the others then held all 100 million phones.
From the fifth epoch on, all 86 million reports of each of 19 epochs were served. That was after the table's third row.
The count was 99.84 million, and `complete` was `null`. We did not look into that.

| The most that a proxy had | GB | Bytes a phone |
|---|---|---|
| Tables | 7.5 | 75 |
| Scans | 4.7, and 3.5 once steady | 47 |
| Rows | 3.1, which is 1.5 epochs | 31 |
| The heap after a collection | About 1.4, of 5.4 that it had touched | 14 |
| **Resident** | **21.9 of 34.4** | **219** |

**Twice the limit.** Three proxies had 8 GiB each, with a heap of only a fifth, and flows were on. They had 40 million phones and lost a site. Then 60 million reports an epoch had new ids for a minute, and the site returned.
The first time, [a proxy ended](#wrong-guesses). The second time none did, every report was served or shed, and the most resident was 7.5 GB of 8.6.
A test suite shared the cores in that run. The cluster was whole for one epoch, 70 s after the return, and then shed again while the feeds ran late. So the run does not show that it recovers.

**A grace of 60 s.** Three proxies with heaps of 400 MB and accounts of 0.8 GB lost a site, and were then offered twice their limit. None ended, and the most resident was 1.5 GB.

**Five proxies under `up`,** with no options for memory on a machine of 125 GB, held 100 million phones in 39.9 GB, which is 400 bytes a phone. All nodes had ten cores, and epochs were 15 s.
**They did not serve them through the kill.** The count had begun to fall an epoch before it, and was 31 million four epochs after it, when the survivors still lacked some of its tables. We did not find the cause.
No account passed 8.1 GB of 12.9, no node ended, and no proxy passed 10.9 GB resident. A full collection took up to 0.6 s.

## Wrong guesses

| Guess | What happened |
|---|---|
| Early scans may take 13/16 of the account, since they do the tally's work | Standbys' early scans took the tally's room, and a lost site's share swung between 30% and 100%. They now pass 10/16 only while all tables could be settled at once. |
| The heap needs only what the account notes | With flows on, a lost site and changing ids at twice the limit ended a proxy of 8 GB. Shed phones had gone to the maps of absent phones. |
| A fifth of any heap's size is enough for links | A proxy with a heap of 192 MB ran out of direct memory in `FullProxiesIT`. Buffers of under a page take up to 20 MB of those 38. Every proxy now has 256 MB of slack. |
| Rows need only 1.6 epochs, which leaves room for 7% more phones | Three simulations failed, one by dropping carried phones. Under changing ids the share fell to 10%, where 20% fit. |

## Not built

| Option | Why not |
|---|---|
| A heap of half the machine, with an account that shrinks as the heap grows | The pool never gives memory back, and Java 17 has no soft limit for G1. A burst of garbage would have the kernel end the proxy. |
| Smaller rows | They are a fifth of what the account holds, and the limit of phones binds first. |

## What it costs, and what is left

- A tally may still add only a quarter of the heap for its arrivals at named places, at 16 bytes each, or up to 64 with flows. With `-Xmx` that is still three for each report of the limit. With no option it is about one, and fewer with flows. More are shed.
- The limit of reports is now about that of phones. So one epoch of new ids at that limit overfills the tables, its tally is made again, and the share swings for some epochs.
- Flows' trails stay on the heap, and have its quarter. A table that is copied takes its visitors and flows through the heap, with no reservation.
- Visitors that fill their fifth lower the limit of phones by 29%.
- The margin at 300 million is about a tenth. The next gain is in the half of the scans that is kept for a takeover, and in the entry's 72 bytes.
