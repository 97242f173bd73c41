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
| 47 | `summaries` | the same, and proxy | Each epoch's rules, partitions, rest object and [parts](../docs/developers/storage.md#parts). |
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
| 60-65 | `backup-tip`, `restore-holding`, `-head`, `-manifests`, `-segment`, `-blocks` | operator | [Backups](../docs/guides/operations.md#back-up-and-restore). A server takes only what a signed manifest vouches for. |
| 50-53 | `peer-news`, `check-in`, `read-manifests`, `vouch` | storage | See [the repair](storage-repair.md). |
| 70, 71 | `shortfall`, `holding` | operator | What the server lacks; what it has of one span. |
| 72 | `scrub` | operator | Reads files back for a second, and says how many are left. |

One call carries at most 64 pairs of span and partition, 64,000 place counts, about 2 MiB of blocks, or 10,000 summaries (fewer where they could list 2 million districts and patches).
Questions take turns among the three homes, and a reader asks the next server early if one is slow. A server that is asked about an epoch after its newest waits up to 1 s for the manifest.

A server keeps the bytes of the open spans' manifests in memory: for an hour, about 0.3 MB in a city, and up to 11 MB in a country's outage.
All that it has decoded or read back from finished spans gives way when the heap runs short. Manifests travel in pages of 2 MB.

A restart reads the catalog, the manifests and the logs of open spans, and then, in the background, the head of each segment.
