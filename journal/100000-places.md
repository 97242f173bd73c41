# 100,000 named places

## The problem

[Three things](cheaper-reads.md#many-places) held the limit at 10,000: ids of 16 bits, a catalog that is decided whole in 4 MiB, and what a forecast keeps of each place.
Every change of a key also checked every outline again. The first two are gone. **The third is not: a watch with forecasts still takes 1,000 places, and a board with forecasts is no faster.**

All figures are from three busy cores of a Xeon that held all eight nodes and the feed, with the optimizing compiler on in proxies and gateway.
The places are circles of 60 m, 130 m apart, over Halvern with 1 million rough phones and 10 s epochs. Most are blank. Each figure is of one run unless it has three.

## Ids

A phone's three places and a visitor's record are packed in longs, which proxies of two releases hand to each other. The silence needed 7 of its 16 bits, and the record had a free sign bit.
So an id's 17th bit goes where the old layouts have zeros, and the key of its noise keeps its value. No layout needs a version. The cost is a limit of 131,071 ids, with those that are retired.
An 18th bit would need the record's slot to shrink, and two layouts.

## Where the outlines live

| Option | |
|---|---|
| Packed coordinates, and a larger catalog | About 10 MB that each revocation would sign, send to every server and write to every `settings.json`. |
| Changes as differences, of one whole catalog | A restore, a new server and the arbiter all need the whole, and every stored signature is of whole bytes. |
| Sheets in the ledger's state | Its snapshots grow by 26 MB, and gateways and backups still need another way. |
| **Files named by their digests, which the catalog lists** | Chosen. The catalog's signature vouches for them, so any node may give one, and no copy can be stale. |

An operator puts new sheets on most proxies, and then proposes. The leader gives them to storage only once that is decided, and the catalog does not wait for that, since it may revoke a key.
A sheet has no id and no slot, so a proposal that is drafted again sends nothing anew. Retiring a place adds one line to the catalog.

The first MiB of places stays in the catalog. A small cluster can then still come back from nothing but its `settings.json`, and no stamp of an earlier release changes.

Indexing 100,000 takes a proxy about 15 s of CPU, and half a gigabyte. So such a change has one more slot's notice, and the epochs before it go by the old index. A new exclusion or carry reuses the index.
A proxy that starts is not ready until it has one. The index is not kept by sheet, so adding one place builds it all again.

`place add` of 100,000 took 54 s, of which the command's own checks took 37. One more is refused in 4.6 s, nearly all of it reading the CSV. That took 9.6 s while each row was read as a place first.
Under the wall clock with 50,000 phones, the same addition left no gap, and 99% of reports were acknowledged within 11.8 s, against 11.3. The signed catalog then had 15 KB.
An hour of those phones at 100,000 places was compacted in storage's default heap, and backed up in 8 s and 37 MB. The board found place 99,999 by its name.

## One epoch, swept

A place's answer about one stored epoch needs its entry, its outline and the manifest. The plan, the hour's column and a dozen futures around that took 0.08 ms a place.
`PlaceSweep` decodes a partition's block, and runs the same builder for each place that is asked for, off the loop. All keys share the answers, and equal ones are held once.

| Before and after, in turn | 300 places | 10,000 |
|---|---|---|
| An epoch of a watch with `clear` and `for`, ms | 41, 54, 46 → 15, 11, 17 | 737, 878, 798 → 56, 33, 51 |
| Its first event on a cold gateway, s | 0.9, 1.1, 0.9 → 0.7, 0.7, 0.8 | 8.2, 10.0, 9.4 → 6.4, 6.2, 7.0 |
| A batch, ms | | 643, 745, 744 → 109, 175, 100 |

The old and new streams and batches had the same bytes. The first event gained little: the cluster was a minute old, so each place read back through its own past.

| 100,000 places | |
|---|---|
| A batch as JSON (47 MB); the first | 0.7 to 0.9 s; 3.8 s |
| As CSV (9 MB); for Prometheus (24 MB) | 1.1 s; 0.9 to 1.2 s |
| A debounced watch, the gateway's CPU for an epoch | 1.7 s, or 0.17 cores |
| Its event, with the cores free; beside a feed at full speed | 0.7 s; 1.8 to 2.9 s |
| The same while the phones fall by 98% and return | Up to 6.3 s |
| Each proxy, for an epoch; a storage server | 1.0 to 1.2 s; 0.08 s |

The limit is decoding about 1.2 MB and estimating the places that are not blank, which we put at under 0.1 s. The watch is 17 times that, since a blank place is still built, judged and given a future.
It was not profiled. An epoch that lists incomplete ground is slower, since each outline is then cut by the quadtree anew.

**A wrong guess:** that an event of all places would fit. When a feed stopped, it took 56 of the key's 59 MB. So an event of over 10,000 changes leaves out the counts, and takes 20.
The watch then still stalled at the all-clear, because its states took 40 MB more. Equal states and readings are now held once, and judged once.
A watch that *begins* in a long outage still reads each place's last hour, at a cost of about 2 a place.

## A month's report

Thirty days in people, with visitors and arrivals, from a written history of 5-minute epochs. With 10 s epochs one question holds 370 places, and that was not timed.

| | Before | After |
|---|---|---|
| 300 places, on a cold gateway | 7.0 s | 6.2 s |
| 1,000 more | 19.0 s | 14.4 s |
| 10,000, by the command | | 138 s, and 298 s of the gateway's CPU |

The collector took 45% of the gateway. Each place's 720 hourly sums went into a cache that holds those of 190 places, so they lived just long enough to be promoted. A batch that can't fit now keeps none.
The collector still takes 30%, and reading ladders 12%: each hour is unpacked for its sums, its visitors and its arrivals in turn. Storage did under a tenth of the work.

## What stands in the way of forecasts

A place's forecast takes about 1.1 ms with its board, so 100,000 a minute would be 1.8 cores if all were at hand. They are not: an outline that has been cut takes about 14 KB, and what it has learned up to 40 KB.
That is gigabytes, and each hour every place would read its earlier days from storage by itself. A blank place can't simply be skipped, since its earlier days or a train may fill it.
It needs learning by partition, and one shared experience for places that were blank on every earlier day. Neither was built, nor one plan for a whole board.
