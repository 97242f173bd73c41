# Refilling a disk, and counting again after a region's loss

**The problem.** An empty disk was refilled at 1.3 MB/s, so a year of a small town had two copies for an estimated 24 minutes.
After a region's loss the proxies had to wait for the whole restore, an estimated 25 minutes. If they were started sooner, `gap list` called every unrestored month `lost`, and a declaration is for good.

## Refill

Repair fetched blocks, logged them, and compacted them again. A keeper that has nothing of a finished hour's partition now copies the segment. Blocks remain for a part of an hour, a declared gap, and peers of 0.6.0.

The history is 40 days of 20,000 phones: 202 MB in 13,179 files on one of four servers. All four shared five cores with other work, and each row is one run. The last three had a profiler attached.

| | Seconds | The server's CPU, s |
|---|---|---|
| Blocks, as in 0.6.0, on cores that were also building | 358 | 155 |
| Blocks, as first reported on another day | 160 | |
| Segments, four small hours at once | 89 | 62 |
| **And manifests decoded off the loop, and digested once** | **40** | **58** |
| The same with the optimizing compiler, which storage does not use | 38 | 46 |

**That is 5 MB/s: four to nine times as fast, where ten was asked for.** Such a history is three quarters manifests, and its segments have 2 kB each. Larger ones were not timed.

What is left, of about 51 s in the profile:

| s | For |
|---|---|
| 16 | Checking segments against their manifests, which encodes and digests every block. The first compiler does not use the processor's SHA instructions. |
| 8 | Collections, which stop the server. Decoded hours outlive a young generation of 32 MB. |
| 6 | Writing. A file takes two syncs, or 0.72 ms here, so this disk alone needs 10 s. |
| 6 | Decoding each manifest twice: when it arrives, and for its segments |

| Option that lost, on paper | Why |
|---|---|
| Trust a segment's checksum and the manifest that it names, as a scrub does | One server's wrong segment would then become two of the three copies. |
| Several files to one sync of the folder | A new epoch's write would wait behind all of them, for seconds on a slow disk. So one segment is written at a time. |
| Copy segments only from version 7 | The seeded fault tests' catalogs have version 1, so none of them would have run the new path. An old peer's refusal costs one call. |

In the city's benchmark, whose kill starts a repair, storage took 0.72 to 0.82 cores, against 1.89 to 2.06 before. That is three runs of each in turn, with other changes between the two commits too.

I expected the segments to be the cost. The loop was: it decoded each hour's manifests three times, and digested them more often still.

## Restore

`restore` already went from the newest hour back, since only later manifests vouch for earlier ones. But it first read the whole backup, and said nothing until its end.

- It now checks for 15 s, and then checks each further hour just before it restores it. A small backup that is damaged still changes nothing. In a large one the damage is left out, and named at the end.
- It says when the newest hour is in, and the cluster may start.
- Each server keeps a file, `restoring`, from a restore's first call to its last. Meanwhile it has a doubt, as a server that is catching up has, so hours are `missing` and can't be declared.
  A server that missed the last call drops the file once it lacks nothing. `gap end-restore` is for a backup that is gone.

The mark could have been in the operator's folder, but another operator could then declare the gap. The catalog can't take it, since no proxy runs yet.

With the same 40 days, in one run: the operator was told after 10 s, the proxies were ready after 19 s, and a count was complete after **67 s**. The restore ended after 95 s, and an old answer had its bytes.
Meanwhile that answer got 503, and `gap declare` was refused.
