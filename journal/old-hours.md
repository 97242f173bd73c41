# Old hours on the gateway's disk, against calls to storage

## The problem

Q1 about one compacted hour gave 2,600 counts a CPU-second, but spread over a week it gave 195, less than PostgreSQL gives for
its one hour. The gateway kept 96 MiB of segments on its heap, which is seven hours. [The comparison](peers.md) held one hour,
and so hid the cliff.

## The profile

A week of 4 million phones on 40 servers, with async-profiler, on 6 busy cores. A count took 3.0 ms in storage and 1.4 ms in the gateway.

| In storage | Share of CPU |
|---|---|
| The compiler | 13% |
| Collections | 11% |
| Decoding the area and cutting the grid with it | 12% |
| Opening the segment, reading its pieces and counting | 11% |
| The scrubber | 5% |
| The rest: TLS, sockets, threads, encoding, long polls | 48% |

Reading and counting were a ninth, so a better index or format could gain little. Each server sees a few calls a second, and every part of a
call costs several times what it would in a busy JVM.

## Options

| Option | What was found |
|---|---|
| A cheaper call: the gateway sends the terms, and storage caches less | Not built. By the profile it removes a quarter of storage's cost. |
| Counting on storage's loop | Not built. It saves two thread hand-offs, and lets a slow disk hold up publishing. |
| Fetching single pieces | Not built. It keeps the call, which is most of the cost. |
| A larger heap | Not built. A week is 2.2 GB, and a gateway has 1 GB. |
| Mapping the files | Not built. Java 17 can't unmap one, so a deleted file would keep its room until a collection. |
| **Segments in files on the gateway's disk** | Built. The page cache holds what memory allows, and a question reads only its tiles' pieces. |

A copy is read off the loop unless its pieces are already decoded, so one hot hour costs what it did. The gateway now counts in its
copies before it calls storage, so a copy that fails simply joins the slices that are asked for. Nothing in the folder outlives
a start, so it is no stored format.

## Measured

Release 0.2.0 and the new code in turn, three times, each from a fresh start of all 41 nodes on 6 cores, with one client. Other work on the
machine changed a core's speed by up to half. The week was one hour's files written under 168 dates. Both got the same questions, and every
answer that both gave was the same, byte for byte: over 150,000.

| Counts a CPU-second | 0.2.0 | Files |
|---|---|---|
| Q1 over the week, the first 20 s | 224, 144, 143 | 163, 147, 168 |
| The second | 313, 203, 198 | 565, 343, 604 |
| The third | 390, 212, 249 | 1,062, 665, 1,034 |
| The fourth | 335, 218, 282 | **1,065, 812, 961** |
| Its p99 then, ms | 6.1, 10.4, 7.1 | 2.2, 4.4, 2.9 |
| Q1 in one hour, afterwards | 2,811, 1,590, 2,330 | 2,445, 2,342, 2,617 |
| Q2 in one hour | 888, 565, 581 | 558, 591, 734 |

While the folder fills, a count costs about what it did. That takes some 20,000 questions, and 2.2 GB over the network.

**A second cliff was behind the first.** With the calls gone, 18% of the gateway's CPU was a cache of printed times, which held eleven hours.
Times are now printed by `LocalDateTime`, with no cache, for under 5%. The table includes this.

`WeekBenchmark` then loaded the week through the real write path, and raced DuckDB on it. Its 12 turns gave 160, 173, 205, 359, 627, 898, 978,
1,171, 1,187, 1,325, 1,858 and 1,469, against 55, 70, 139, 116, 134, 153, 115, 171, 163, 182, 241 and 185. The machine grew quieter meanwhile, and DuckDB was warming too.

## What is left

A count in a copy takes 0.6 to 0.9 ms in the gateway, against 0.3 to 0.4 ms in a hot hour. It is flat: reading the piece 9%, decoding it 3%,
counting 11%, hand-offs about 10%, collections 4%, and the rest as for any count. Storage's idle work adds 0.2 to 0.3 ms at one client's pace.

**The cliff has moved, from 7 hours to 13 days.** Questions spread evenly over 92 days of a full-size city would mostly go to storage, at
the old cost. That was not measured. Each gateway also fills its own folder, and does so again after a restart.

## The copies' rules in release 0.5.0

| A copy is | |
|---|---|
| Used for | Up to 8,000 cells of outline times hours, such as a district's day or a station's three weeks. Storage servers share larger questions. |
| Fetched | One at a time, after two such questions; after 16 once the folder is full. No question waits for a fetch. |
| Room | 4 GiB, which is 13 days of 4 million phones, or a quarter of the disk's free space if that is less. A file counts as at least 512 KiB. The one that was used longest ago goes first. |
| Deleted | When its hour expires, after a restore, and when the gateway starts. A stopped gateway keeps its files until then. |
| Damaged or gone | The gateway drops the copy, and storage counts that part of the question. |
| The disk hangs | After 2 s storage counts every old hour, until the disk answers again. The gateway's status says so after 5 s. |
| Can't be written | The gateway logs it and tries again after 10 s. Storage counts meanwhile. |

## Copies in release 0.7.0

A gateway copies the segments that it is often asked about into its own `data/segments/`. It uses them for questions of up to 8,000 cells of outline
times hours, such as a district's day. They are only a cache, and need no backup. If a copy is damaged, or the disk hangs or is full, storage counts instead.

The copies take up to 4 GiB, or a quarter of the disk's free space if that is less. They are at most 8,192 segments.
They are deleted when their hour expires, after a restore, and when the gateway starts. **A stopped gateway keeps its copies, even expired ones.**
