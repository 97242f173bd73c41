# One loop for an entry

## The problem

A report cost the proxies of release 0.6.0 about 890 ns, and the aim is 360. [The last sender](last-sender-in-the-tables.md) then added to the scan, where 15 ns are allowed.
**A tallier now takes 0.83 of the CPU that it did, with the same bytes.**

This is where the time went before. It is one run of `bench --rough --city country --phones 16000000 --storage 6 --server-cpus` on five cores of a busy Xeon, sampled with async-profiler for 40 s.

| | ns a report | The least, by estimate |
|---|---|---|
| Finding the entry, on both holders | 85 | 24: two misses of 12 ns, on one holder |
| Plain rows and the undo log | 211 | 35: about 300 instructions, and 130 bytes of streaming |
| The whole rule | 156 | 15 |
| Places and visitors | 134 | 25 |
| The tally | 145 | 25 |
| Cloak, coverage and verdicts | 98 | 25 |
| The loop; of which bytes and system calls | 191; 75 | 60: 80 bytes through TLS and the kernel, at 0.75 ns |
| A standby's journal | | 20 |
| The collector and the rest | 73 | 10 |
| Compilers and the ledger, which don't grow with the load | 183 | 10, at 100 million |
| All | 1,275 | **About 250** |

## Each change

The builds took turns in one JVM through four shards of 100 million rough phones, and eight epochs were timed. Each figure is the median ratio of a tallier's CPU to that of the build before all of them, and is good to about 0.03.

| Build | Ratio | Kept |
|---|---|---|
| All that follows, and: one loop reads, logs and writes an entry; a step among the places skips the whole rule; loops that miss don't even compute addresses; movers are tallied afresh, and never taken away | 0.83: 225 ns for 277 | Yes |
| Without merging tallies as columns, with no branch (`TallyColumns`) | 0.89 | Yes. It takes 11 ns from after the close. |
| Without setting alarms in bulk | 0.85 | Yes, though it is within the noise |
| Without finding cells in three short loops | 0.84 | No. It wrote the grid's rule a second time. |

A study of the first row's parts, on release 0.6.0, added them one by one: 0.93 to 0.98 for the loop and the steps together, about 0.92 for the loops that miss, and 0.98 for the movers.

| Senders | Before, ns | Now | More than one sender |
|---|---|---|---|
| One | 277 | 225 | |
| 64 partitions, with keys | 284 | 228 | 3 |
| 1,024, with none | 308 | 251 | **26** |

The last is over the 15 allowed. A profile put 6 ns in the array that counts hand-overs, and most of the rest in cache misses on the senders' sums, for second rows and the phones that take the whole rule.
Second rows have since gone to the array too, which was not timed apart.

## The loop

The shedder hashed each row twice to sample 1% of them, and took 14 ns. It now multiplies once. Each early scan also compared the catalog's 10,000 places one by one, which took 2 ns.

| Not built | Why, from the profile and by estimate |
|---|---|
| Keeping a long frame's pieces apart, with Netty's composite buffer | The copies take 10 ns. But each piece pins a buffer of its own, so a peer that sends tiny records would take memory that no bound counts. |
| Reading parcels straight into their arena | The copy that it saves takes 9 ns, and a call's body would have to outlive its decoder. |
| Rows of 16 bytes for phones at rest | It saves a third of the 30 ns in TLS and the kernel, and packing and unpacking would take about half of that back. |
| Feeds send to both holders | It moves 20 ns to the feeds, doubles their traffic, and a receipt would no longer mean two copies. |

## The price

`PlainReports` and `PhoneEntries` now load and store by an entry's address, which `Pages` checks once. `SameBytesTest` holds the tables to plain maps, and `TallyChangesTest` the merge to the plain writer's bytes.

## What stands in the way of 100 million

`bench --rough --city country --storage 12 --server-cpus 0-7`, with the kill, ran once at each size on an AMD EPYC. The build also had resting standbys, and did not [warm up](warming-up.md). In the two larger runs the machine waited for its host for a sixth of its time.

| Phones | Served, in the 40 s measured | The proxies' cores | The slowest report to be countable |
|---|---|---|---|
| 40 million, after 92 s | All, from the tenth epoch | 4.0 | 13.4 s |
| 70 million, after 116 s | 36% | 5.3 | 20.4 s |
| 100 million, after 140 s | 29% | 4.8 | 16.4 s |

The two larger loads never got past the cold start, in which each rise of the share brings new phones at four times the cost. The gateway and storage took another core.
A warm build has not been run at those sizes.

Feeds cost far more than proxies. `feed` took 6.3 µs a row for a CSV of 6 million, in one run on a busy Xeon: 1.9 to split and parse it, 1.2 to follow each phone's silences, and 1.4 in the compilers and the collector.
[From Kafka](reading-kafka.md#measured) it takes 1.5 to 2 µs. Neither was improved, and the JSON route was not timed.
