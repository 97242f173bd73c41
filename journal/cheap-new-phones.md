# Cheap new phones, and a smaller undo log

## The problem

New phones decide every start, leap and return, since each went through the whole rule and took 100 bytes of the scan's memory. The aim was also to bring a steady report from about 360 ns toward [its floor](a-hundred-million-phones.md#the-account) of 145.

**A new phone now costs two thirds of what it did, and a fifth of the scan's memory. A steady report costs 0.92 to 0.96 of what it did in release 0.7.0, which misses the aim.**

## The method

The builds took turns in one JVM with a proxy's flags, on two to five shards of 100 million rough phones, with 10,000 places. Each had a tallier that wrote journals, and a resting standby.
A ratio is the median over the epochs of their threads' CPU, and is good to about 0.04: the load average was 60 to 150 on 32 cores. Code was warm and memory was touched.
Tallies, counts and verdicts were compared in every epoch, and were the same. `./study ScanBenchmark country 100000000 3 18 gps resting` makes the steady load for one build, and `new` in place of `gps` the new phones.

| Three runs on a new seed | Before, ns a report | Now | Ratios | Bytes a phone at the close: before | Now |
|---|---|---|---|---|---|
| Every phone is new | 910 to 1,014 | 537 to 666 | 0.59, 0.66, 0.67 | 175 | 99 |
| Half are shed and taken back in turn | 578 to 657 | 489 to 569 | 0.86, 0.88, 0.89 | 151, as they come back | 123 |
| Steady, against 0.7.0 | 333 to 385 | 306 to 377 | 0.92, 0.95, 0.96 | 121 | 118 |
| A feed is out for 40 s and returns (one run, the first seed) | 568 | 459 | 0.82 | 171 | 134 |
| A network's feed, with no standby (two runs) | 1,316 and 1,504 | 1,318 and 1,458 | 1.00, 0.98 | 89 | 87 |

Before is 2b1bc60b. That took 0.99, 1.03 and 1.04 of 0.7.0 on the steady load, so the account's checks cost no more than the noise. Flows were off.
In this benchmark a new phone had cost 2.6 known ones, and now costs 1.8. The seven of real processes includes cold code and memory that was never touched, and neither is the scan's to mend.

## The design

**A plain report may change any flag.** The rule makes the same entry of a newer, fresh and fine fix, whatever the phone was before: new, shed, stale, missing, or placed by a coarse fix. Only the counts that it leaves differ, and `CountChanges` already knew how to take any standing out.
So the short cut is not written again. It lists such rows, and shares with the rule the two things that depend on the past: how a note counts down, and whether a sender vouches. A phone that had switched off or is marked still takes the whole rule.

**The undo log keeps only what the last table had.** A new phone's number is its slot, and its old entry is known.

| Bytes of the log | Before | Now |
|---|---|---|
| A new phone | 88 | 8, or 24 near a place |
| A plain phone | 40 | 40 |
| One that is settled in full | 88 | 56, or 80 if a place watches it |

Each row adds a link of 8 bytes, and each change of cell 8 or 16. A step that is put off takes 24 until the close, which the account now has; it took 16 of the heap.

**Journals and images keep their layouts.** A phone whose flags change is written whole, as it was. This build and 0.7.0 followed each other's journals through 18 epochs with shedding, and gave the same tallies in four takeovers.

## Each change

| Change | Its own ratio |
|---|---|
| New and returning phones are plain; the smaller log; a phone is added where its tag is found lacking; a standby makes room in its index once; a journal reads changed entries in the order of their slots | New phones 0.69. A ramp with two falls 0.94. Writing a steady journal takes 27 ns for 39. |
| Places are looked up in bulk and with few branches, and a step that is put off keeps the answer; the pages of watched squares are found by rank; phones are removed in bulk; a shed phone's second step reads no visitors; a standby packs rows in one loop | New phones 0.88, shedding 0.94, steady 0.97 |
| Missing and expected phones are plain | Steady 1.00. The epoch of a feed's return is 0.76 to 0.84 with the rows above. |
| A sender's doubt and a lost phone's cell are found once; changed entries are marked only for a journal | The outage went from 0.89 to 0.82 of the old build |
| Rows that are not plain are not tested for a place nearby, and phones that jump are looked up in bulk | A network's feed went from 1.02 to 0.99 of the old build |

The changes of one row were not timed apart, since each is under the noise.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Plain rows write the log's pages themselves, with no copy (`retired/log-written-in-place.patch`) | 0.97 to 1.07. The copy's 7 ns are the memory's, and not the instructions'. |
| Nine rows in ten go through two loops with no branch or call, and the rest through a third (`retired/usual-rows-first.patch`) | 0.95 and 0.97, where the old build against itself gave 0.97. By the profile it took 37 ns for 35. |
| Huge pages for the heap | 415 ns for 443 in one pair of processes, with no part's share changed. That is within the noise between processes. |
| Estimating a journal by all the phones that were settled | A crowd whose alarms ring together then looked too long to rest for. `StarvedRestingStandbysTest` caught it. |

The table of watched squares was thought to be in the cache. It is half a megabyte, but entries stream through between its uses, so each of its two look-ups was a miss of 10 ns. Finding pages by rank saved 3 of those 20.

Smaller entries were not built. Three phones in four use only 40 of their 64 bytes, but such entries would straddle cache lines, and a watched phone would need a third miss. Plain rows read and write the long of the stays, too.

## What stands in the way

This is the steady profile, scaled to 350 ns.

| | ns a report | |
|---|---|---|
| Finding the entry | 48 | 35 are two misses, in loops that do nothing else |
| Reading rows, cells, entries, the log, alarms and second rows | 88 | No part is over 28 |
| Whether a place is near | 17 | 12 are one miss |
| The whole rule | 59 | Of 100 rows, 3.2 are first rows, 1.7 are settled again, and 5 phones are due, nearly all movers |
| Steps among the places, and visitors | 47 | 4.8 steps, and 1.5 that are put off |
| The tally | 30 | 25 changes of cell |
| Journals, following and verdicts | 46 | |

No function has over 8%. The host ran about 100 busy threads on 32 cores, so a quiet machine's figures are lower.
To halve this, a phone at rest would have to cost nothing, though each of its reports has a new time and a new GPS error.

Of a new phone's 500 ns, the index takes 86 on the tallier and 47 on the standby. A third of the first is its growth, since a scan can't know how many rows are still to come.
