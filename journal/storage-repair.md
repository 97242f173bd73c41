# Repair without a mesh or a coordinator

## The problem

Three copies must come back after a server dies, returns with an old disk, fills up, joins or
drains, and no mix of those may drop the last copies. Forty servers share one machine in the
benchmark, so 780 connections with heartbeats were not affordable.

## One rule for every case

Separate procedures for hand-off, re-copying, rebalancing and draining would have had to be right in
every pairing. Instead a server reconciles one span at a time with its manifests:

- If it is among the first three in rank that are not absent, it fetches what it lacks.
- Otherwise it drops its copy, but only after three servers that rank higher have read theirs back
  from disk, under the same catalog version.

Data only moves up the ranking, so the best three holders of a block never drop it, whatever each
believes about who is absent. The catalog version is needed because two servers with different
rankings could each leave a block to the other. Reading back is needed because a restart trusts a
segment's name, and a damaged one would otherwise vouch for a good one's deletion.

Repair at first moved only blocks, though a segment is several times smaller. Blocks can be
checked against manifests, they use the publishers' write path, and a keeper with half an hour can
be filled from two peers. An empty keeper [now copies segments](refill-and-restore.md).

## Finding the dead

Since a wrong view costs only a spare copy, it needs no agreement. Each server checks in with the
first in the catalog that answers, and is told who has been silent. A test shows 39 links in use
among 40 idle servers. A ring was the other candidate, and was not built: news takes up to 20 hops
round it, against two here.

Silence is counted in the keeper's own rounds, not in time. By the clock, a keeper that had been
paused would find everybody absent, and start a copy of everything.

With a day of 4 million phones on 40 servers, three copies were back 25 s after the fullest server
was killed, of which 21 s is the wait. On 4 servers with four hours, it took 32 s. 300 seeds of
random crashes, pauses, cuts, power cuts, bad disks and membership changes end with every read exact
and every finished span on exactly its three keepers.

### The roll and the surge

In the stadium surge the busiest storage server used 2.59 times the mean CPU, against a target of 2. The guess was uneven
partitions. CPU by server showed otherwise: the second busiest was at 1.18, and the busiest was the one that keeps the roll, with 13
calls a second where the others have one or two. Questions about the stadium never reach storage.

| Check-ins | Compilers | Busiest to mean, minutes 2 to 3 | Minutes 8 and 9 |
|---|---|---|---|
| Every 3 s | both | 2.59 | |
| Every 3 s | the first | 2.17 | |
| Every 6 s | both | | 1.70 |
| Every 6 s | the first | 1.86 | 2.17 |
| **Every 9 s, or 3 s once the first server is silent** | **the first** | **1.55** | |

Each is one run, and the second had a profiler attached. The mean falls as servers warm up, so the ratio rises, and the last row was not run for long enough to show
that it stays under 2. The price is that the last server may hear of an absence 9 s after the first.

## What the file system promises

Read against Linux's `fsync(2)` and the JDK's documentation and source.

| Assumption | Finding |
|---|---|
| `force(false)` keeps a log's new length. | True: it is `fdatasync`, which covers what is needed to read the data back. |
| A new or renamed file lasts once its folder is synced. | True, and done. |
| `ATOMIC_MOVE` replaces its target. | Java leaves that open, and POSIX promises it. The docs now ask for a POSIX file system. |
| A write may be partial. | Handled. Nothing is mapped, and each file is synced through the descriptor that wrote it. |
| What a restart reads is on the disk. | **False.** A killed process leaves unsynced bytes in the cache, and a server could vouch for them. Logs are now synced at a start. |
| A failed append leaves nothing that counts. | **False.** Its pages could be read back after a restart. It is now cut off. |

## Wrong guesses

- **Slow servers were asked last of all.** On a busy machine all three homes were slow at once, and
  each question then went through the 37 servers that had nothing before it came back to them. Now
  suspects move only within the first five, and a walk waits for a slow home once it has passed those.
- **Any error on reading a file counted as damage**, and the file was deleted. Running out of file
  descriptors would have struck all three copies together. A file that can't be opened is now kept.
- **A damaged file was deleted at once.** A development build changed the segment format but not its
  version, and was started on 92 days of data. All three copies failed to decode, and 4,000 segments
  were gone within a minute or two. A damaged file now stays until a good copy replaces it.
- **A manifest seen anywhere is final, so a gateway could use it at once.** It could, but no other
  server could answer for that epoch. In 4 of 50 chaos runs counts failed when the leader was cut off
  or killed as it published. Gateways now relay the manifest to servers that have not shown it.
- **The power-cut test passed with the sync removed**, because its device spared files that had never
  been synced at all. It now fails if either the file's or the folder's sync is taken out.

## Each case in release 0.5.0

Every 9 s each server checks in with the first server in the catalog; if that is silent, every 3 s
with the next that answers. The reply carries
any manifest or catalog that it missed, and the list of absent servers. That takes one connection a
server.

| What happened | What the servers do |
|---|---|
| A server missed manifests | It fetches them, newest first. Each must hash to what the next one says. |
| A keeper lacks blocks | It fetches them along the ranking and checks them against their manifests. |
| A server is silent, or can't write, for 21 s | It is absent. The next in rank becomes keeper of its share and copies it. If half or more seem absent, none is treated so. |
| It returns, or a server is added | The new keepers fetch their share. |
| A server holds a copy that is not its to keep | Once the span is finished, and three keepers with the same catalog have read their copies back from disk, it drops its own. |
| A server is draining | It ranks last. It is drained when three others have vouched for all that it holds. |
| A file is damaged | A read that meets the damage goes to another server. The scrubber reads every file at up to 250 kB/s, and spreads months of files over up to nine hours. It first reads those whose time of change is new. It looks for those every 30 s, or every 50 ms times its files: four minutes for 90 days on 40 servers. What is damaged is fetched again. It is not deleted until a good copy exists, and is read again at least every 30 s until then. |
| Files, or the whole folder, are deleted | The server sees that the folder has changed, and also lists it as often as it looks for new times. It makes the folder again and refills it, with no restart. |
| A write or sync fails, or the disk is full | The server confirms nothing and is not ready. It still answers for what it has, to readers whose anchors it holds. It tries a 1 MB write every 2 s, and takes work again when that succeeds. Meanwhile it still deletes what the proxies say has expired. If nothing can be published, they go on expiring for an hour; after that, only a shorter `retention` does. |
| A file can't be opened | It is kept, `status` says so, and it is tried again every 2 s. |
| A file has a newer format, or the folder is another cluster's | The server stops, and deletes nothing. The catalog's signature says whose a folder is; with no catalog, the manifests' do. |

A start, a change of servers, an absence, a new manifest or a lost file marks the spans concerned as unchecked at once, and an unchecked span is a problem.
`status` also wants each server to have the newest catalog and epoch that any other has.

Gateways learn the newest manifest from a majority of ready servers. A server that [becomes ready](storage-layout.md#starting) by half of the servers, or one more, must have asked
at least 3 s after its start, when no proxy can still be counting what it confirmed before. Under the feed clock, the leader sends the newest manifest to one server every 2 s.

Servers are added and removed one at a time. Proxies put the newest manifest on a majority of the new
set, then the catalog, and refuse another change of servers until both are there.

A storage server or gateway whose `data/` is deleted while it runs needs no restart. The server makes the folder again, and refills it from the others.
