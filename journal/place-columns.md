# Reading one place's own counts

## The problem

Proxies release places by epoch: a block has one epoch of 1,024 places, about 3 KB, and at least 30 KB at a slot's end. Questions go the other way, over many
epochs of one place. Read as blocks, a day of one stop is 8,640 blocks and over 30 MB, of which a thousandth is wanted.
[Version 1 met the same](many-places.md) with a thirtieth of the numbers.

## In storage

| Option | Outcome |
|---|---|
| Keep the blocks as they are, and filter on the server | The first segment was this. Each question decodes a million entries for three hours, and a blank place costs as much disk as a busy one. |
| Sums by hour beside the blocks | Not built. `visitors` needs single epochs at a window's ends, a series needs all of them, and `estimate` is not a sum of stored numbers. |
| Pieces of 32 places | Not built. It saves most of the 20 bytes that a blank place costs, and reads 32 times what is asked. |
| **A column for each place, of changes only** | Chosen. The same bytes serve in memory, on disk, on the wire and in the gateway's cache. |

What all places share, which is the epochs, `since` and the ladders' lengths, is written once. A column can only be appended to, so an open span is
turned anew when repair fills a hole in it. Blocks come back by stepping through all columns side by side, which needs no more memory than the file.

On a real cluster with the country's 10,000 places and 22 minutes of one city, a partition of blank places compacted to 20.5 KB; its blocks come to about
530 KB by their layout. The partition with the city's own stops took 95 KB.

## In the gateway

A question keeps its hours packed, and unpacks at most eight at a time. A year of samples as objects would be over 200 MB.

Caching by place is not enough for a busy gateway. With 10,000 places and 1,000 questions a second, a place is asked about once an epoch, so
most questions would miss on the newest epoch. Following every block would fetch all places for a gateway that is asked about one.
So a partition's hour is fetched as blocks once 32 questions have missed in it, and from then on each miss fetches the blocks that are new. Nothing runs on
a timer, and no question waits for it. Of 20,000 questions about the last 15 minutes of random places, 331 went to storage, all at the start.
No epochs arrived meanwhile. The second 10,000 ran at 2,400 a second, with a median of 0.9 ms, from four Python threads on a machine with a load of 90 on 32 cores.

A week of 10-second epochs with 64 places, on four real servers and at a load of about 80, by the hour: the first question took 1.3 s, with every node cold.
Seven more, each about a place not asked before, took 89 to 129 ms, and eight about a day 51 to 75 ms. `ManyPlacesIT` asks about 26 hours of 10,000 places
with heaps of 96 MB, in 5-minute epochs. A week of 10,000 places was not measured.

## Where a place has no counts of its own

The block decides whether an epoch is the place's own, not the catalog. A gateway's catalog may be behind, and a closed answer must not depend on that.

Adding the two sides of an upgrade would count a full stadium twice, so the later side gives only those who came. In a test that
gave 3,580 for a window whose later part alone had 4,180, because cells had seen few of those who were there at the start. Hence the last rule: never fewer than any part.

Predicted `count`, `min` and `max` stay those of the moved cells. A place's numbers have no vectors, so "the same as now" would be all that they could say exactly, and its
bounds would read as a promise. The cost is that `count` may jump at `now`; `estimate` does not.

## Sizes in release 0.5.0

A column holds only changes. It takes about 20 bytes an hour
for a place that is blank, and a few kilobytes for a busy one. A segment's head lists each column's length and checksum, so that one is read alone.

A gateway fetches the columns of the places that it is asked about, and keeps 24 MiB of them. Once 32 questions about this hour or the last have
missed in one partition, it fetches that partition's blocks for the hour, and answers for all its places from memory, in up to 48 MiB.
