# Logs by the hour, then segments

## The problem

A server must sync before it confirms, dozens of times a second under the feed clock. It must also
hold 92 days, which is 795,000 manifests and thousands of segments, in a fixed heap, and restart as
quickly then as on its first day.

## The choice

**One log an hour, not a file a block.** A file a block costs two syncs for each of them and would
leave a million files on a server. An embedded key-value store was not tried: the data never changes,
is compacted once by an index that knows its shape, and expires by the hour, which leaves such a store
nothing to do.

**A log is a set of blocks by digest.** A manifest picks out those that count. So it does not matter
which arrives first, and a block that was sent but never decided is simply never seen.

**Records are found by their magic and checksum.** The usual recovery, cutting a log at its first bad
record, would turn one flipped bit into the loss of up to an hour's copies. Stepping over the damage
also means that a torn end needs no truncating.

**A block that is sent again is written again.** After a crash, a record can be read from the page
cache although it was never synced, or its sync failed. Confirming it because it is "already there"
would be a promise that the disk had not made.

**Indexes are caches.** They are built when a question needs them and evicted by weight. A restart
builds none, and an hour that nobody asks about is indexed only once, to be compacted.

**A finished span is known by its files' names.** A segment is written only when it has every block,
and `SPAN.manifests` only when it has every manifest, so there is no table of contents to load.

## Figures

A restart took 1.6 s with an empty disk and 1.4 s with a day at full size. With 92 days of a small
city, 28,700 files, the port was open after 1.6 to 1.8 s. No server passed 215 MB resident in any run,
including 4 servers that each kept three quarters of 4 million phones. Loading that small city took
about 20 minutes, and stack samples pointed at the JDK's Ed25519, which checks each manifest.

## Manifests cost more than expected

The design expected segments of about 1.25 bytes an object, which would have made manifests 3% of the
disk. Segments came out at 0.34 on the simulated city, whose weights change little from one epoch to
the next. So manifests, at 331 bytes on each of 40 servers, are 11% of it, and in a small city nearly
all of it: 263 MB a server for 92 days.

Finished spans already drop their signatures, 65 bytes each, since the chain vouches for them. Of what
is left, 256 bytes are block digests, which do not compress. Keeping whole manifests on three servers
and only summaries on the others would save most of it. That was not done, because a server could then
no longer check its summaries against the chain, or repair a block without first fetching manifests.

## The calls of release 0.5.0

| Id | Call | Caller | Answer |
|---|---|---|---|
| 10-12, 14 | `publish-blocks`, `-manifest`, `-catalog`, `-notice` | proxy | Nothing, once synced. |
| 13 | `publish-tip` | proxy | The newest manifest, catalog and notice. |
| 15 | `read-clock` | proxy | The server's clock, for [proxies that all start together](../docs/guides/operations.md#clocks). |
| 16 | `publish-expiry` | proxy | Nothing. It gives full servers the expiry mark while nothing can be published. |
| 40 | `watch` | gateway, operator, storage | A newer manifest or catalog; otherwise a heartbeat after 1 s. |
| 47 | `summaries` | the same, and proxy | Each epoch's rules, partitions, rest object and [parts](../docs/developers/formats.md#parts). |
| 48, 41 | `place-summaries`, `full-summaries` | gateway, operator, storage | Those, with version 1's counts of one named place, or of all. |
| 38 | `packed-summaries` | gateway | The summaries of many finished hours. |
| 37 | `place-columns` | gateway | Up to 64 named places' own counts in each hour. |
| 42 | `read-blocks` | gateway, operator, storage, proxy | The bytes that were published. |
| 54 | `counts` | gateway | An area's sums for each epoch. |
| 59 | `tile-weights` | gateway | Some tiles' weights at five-minute marks, for forecasts to learn from, or in every epoch of an hour. |
| 66 | `tile-totals` | gateway | The same with no region smaller than a tile, for heat maps of a period. From version 7. |
| 56 | `predict` | gateway | What one epoch's objects add to an open window, for each partition. |
| 45 | `relay-manifest` | gateway | Nothing, once synced. It hands on a signed manifest that a failing proxy left on few servers. |
| 49 | `last-closed` | gateway | Its newest epoch, once a proxy has sent it a manifest since its start. |
| 46 | `read-segments` | gateway | A compacted copy's file, if it is at most 8 MiB, for a gateway to keep. |
| 60-65 | `backup-tip`, `restore-holding`, `-head`, `-manifests`, `-segment`, `-blocks` | operator | [Backups](../docs/guides/recovery.md). A server takes only what a signed manifest vouches for. |
| 50-53 | `peer-news`, `check-in`, `read-manifests`, `vouch` | storage | See [the repair](storage-repair.md). |
| 70, 71 | `shortfall`, `holding` | operator | What the server lacks; what it has of one span. |
| 72 | `scrub` | operator | Reads files back for a second, and says how many are left. |

One call carries at most 64 pairs of span and partition, 64,000 place counts, about 2 MiB of blocks, or 10,000 summaries (fewer where they could list 2 million districts and patches).
Questions take turns among the three homes, and a reader asks the next server early if one is slow. A server that is asked about an epoch after its newest waits up to 1 s for the manifest.

A server keeps the bytes of the open spans' manifests in memory: for an hour, about 0.3 MB in a city, and up to 11 MB in a country's outage.
All that it has decoded or read back from finished spans gives way when the heap runs short. Manifests travel in pages of 2 MB.

A restart reads the catalog, the manifests and the logs of open spans, and then, in the background, the head of each segment.

## A storage server in release 0.7.0

### Where blocks go

Servers are ranked by a hash of partition, span and name. The best of each rack comes before the second of any, and draining servers come last.
The first three are the *homes* of that partition and span. The first three that are not absent are its *keepers*.

A reader asks the servers in this ranking for the epochs that it still lacks. It fails rather than return a partial sum.

### One history

Each manifest holds the digest of the one before, so its own digest names the cluster's whole history up to that epoch.
Every read names a manifest, and a server answers only from what chains to it without a hole.
So a server with an old, empty or foreign disk can be slow, but not wrong.

A restore leaves two histories, and the one that most servers hold is live. A server with the other takes up the live one, and fetches its share again.
A running gateway follows too, and its questions under way get 503.
If no history has a majority, `status` says so. Empty the `data/` of the servers that should yield.

Files of another history or cluster may be the only copies, so they move to `quarantine/`. Delete them when you like, or let them expire.

### Files

A server needs a local POSIX file system with hard links, on which a rename is atomic and a folder can be synced.
These files are in its `data/` folder. `SPAN` is hours since 1970.

- `SPAN.block-log` and `SPAN.manifest-log` have blocks and signed manifests as they arrive, one in each record.
- `SPAN.P.segment` is partition `P` of a finished span.
- `SPAN.manifests` has the manifests of a finished span. Later manifests vouch for them.
- `catalog` and `notice` are the newest signed catalog and [notice](ledger.md#when-every-disk-is-lost). `prepared` is the last manifest that was about to be published. `restoring` is empty, and is there while a restore has not ended.
- `parameters` has the cluster's [fixed parameters](../docs/guides/operations.md#deploy). Every role has this file.
- `scratch` is a file being written, and `lock` is the running process's lock.

A server confirms a block, manifest or catalog only after it has synced the file, and the folder if the name is new.
It refuses a bad signature, a malformed block or manifest, and anything that contradicts a manifest that it has.

### A span's life

1. **Open.** Blocks and manifests are appended to the logs. An index is built in memory when a question first needs it.
2. **Finished.** Once a later span has a manifest and none is missing, each keeper compacts its partitions. It checks every block of the new segment
   against its manifest before it deletes the log, so compaction can't change an answer or a `dump`.
3. **Expired.** Once the newest manifest's expiry mark has passed the whole span, its files are deleted. No server's clock has a say.

If you [declare a lost hour a gap](../docs/guides/recovery.md#give-up-a-lost-hour), nobody reads or repairs those epochs, and the hour is not compacted.
What is left of them stays on disk until it expires.

### Starting

A server that has just started can't tell whether its disk is old. It takes blocks and answers for manifests that it holds,
but is not ready until it has the newest manifest of one of these groups:

- half the servers, rounded up, all of them ready;
- one server more than that, ready or not, so that a whole cluster can start at once;
- a majority with itself. Under the wall clock, that epoch must have ended after the server started.
  Under the feed clock, a proxy must have sent it a manifest.

This rule is safe with any two disks lost or restored at once. Three can lose data, and call for [a backup](../docs/guides/recovery.md).
If too few servers are left, start a dead one again under its name, with an empty `data/` if need be. Servers are added and removed one at a time.

### Repair

The servers repair these faults by themselves.

- **A server lacks manifests or blocks.** It fetches them from the others, as whole segments where it can. It checks every block's digest. Even a deleted folder is refilled with no restart.
- **A server is silent, or can't write, for 21 s.** It is *absent*, and the next in rank copies its share. If half or more seem absent, none is treated so.
- **A server returns, is added or is draining.** The new keepers fetch their share. A spare copy is dropped only once its span is finished,
  and three keepers have read theirs back from disk.
- **A file is damaged.** Reads go to another server. The file is fetched again, and is not deleted until a good copy exists.
- **The disk is slow.** It is still used, and `status` names it once three writes in a row take over 200 ms a sync. Whatever is sent twice is written once.
- **A file can't be opened.** It is kept and tried again, and `status` says so.
- **The disk is full, or a write fails.** The server confirms nothing and is not ready, but still answers for what it has, and deletes what expires.
  It tries a write every 2 s. If nothing can be published, expiry goes on for an hour; after that, only a shorter `retention` expires more.
  Under the feed clock that hour is the feeds', and a shorter `retention` counts at once. Either takes effect with the next epoch that a feed ends.

If a file has a newer format, or the folder is another cluster's, the server stops and deletes nothing.

### When a server is well

A server reports no problem only while it is known to hold every manifest, and every block that it is a keeper of.
So when `status` says that all is well, every block has three copies.

The exception is damage inside a file that nothing has read since. A *scrubber* reads every file back at up to 250 kB/s, which is about nine hours for 8 GB.
[`status --scrub`](../docs/reference/cli.md#status) reads everything at once.

### Limits

- A cluster needs at least 4 storage servers.
- A block may have 8 MiB, and 64 MiB of writes may wait for the disk.
- A server runs 2 heavy questions at once, lets 256 wait, and refuses more.
- Of its heap, it gives 2/7 to open spans, 1/6 to segments, and 1/12 each to predictions and to places' columns. Areas get 16 MiB.

## Segments and partitions' numbers

A segment of cells is a head, each tile's total, and two pieces for each tile: its detail and its hourly sums (`TileRollup`, `Series`).
A segment of places has a *column* of changes for each place. The head names the span's last manifest and each piece's checksum, so one piece is read alone.

A segment of version 1 names no manifest. A server checks its blocks against the manifests before using it, and writes it again as version 2.
`status` shows how many are left.

A partition's number says what it holds:

- 0 to 15 hold cells of version 1, which releases up to 0.3.0 wrote. They are read by the rules in `parameters`.
- 16 to 271 hold cells of later versions. They are read by the rules in their manifests.
- 512 to 527 hold hours of flows, and 528 to 543 days. Only the epoch that released a period has them.
- 1,024 and on hold named places, also by their manifests. Version 1 has its place counts in the manifests themselves.

The service area and k change only on the hour, so a partition has one grid for a whole span. The hour of an upgrade from version 1 has partitions of both
kinds, and that of one from version 2 keeps its grid. A partition that an epoch's manifest does not name reads like a gap.

For a declared gap, the catalog lists its epochs and the digest of the manifest before them. A reader follows that link only where the chain needs
a manifest that is lost inside the gap. Gaps that meet are crossed by the earliest one's link.
