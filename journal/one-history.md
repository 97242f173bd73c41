# Tying every answer to one history

## The problem

Storage was built on the thought that what is signed is final, so an old disk can only be behind. A restore breaks that: the same
proxies sign a second history, and the first lives on in old disks and in gateways' caches. On 0.3.0, with four servers:

| Case | Truth | Answers, all with coverage 1 |
|---|---|---|
| One server back on its disk from before the restore | 2,800 | 2,800, and 2,100 for 3 of 14 questions. The server never became ready again. |
| A gateway left running | 2,800 | 1,400, every time |
| Another cluster's segments under the same names | 700 | 700, then 1,100; `status` said nothing of them |

The first case hid at first: a cold server loses the hedge, and the answer cache then repeats the right answer.

## The rule

A manifest's digest names a whole history. Every read names one, its anchor, and a server answers only from what chains to it.

| Option | What was found |
|---|---|
| A cluster id in every file | Not built. It tells clusters apart, but not two histories of one. |
| A generation number in manifests, as PostgreSQL's timelines | Not built. It needs a new manifest format, leaves 0.3.0's data unbound, and a restored cluster can't know which numbers are used. |
| The gateway checks the chain itself | Not built. A summary is 4 bytes and a manifest 335, and a question about an old hour would need every hour since. |
| The server compares a segment's blocks with the manifests at each first use | It is what segments of version 1 get. While 4,080 of them a server were being compared, the first long question took 3.5 s against 0.9. |
| **The segment names its span's last manifest, and the server keeps each span's two ends** | Chosen. A read compares two digests. |

The anchor is the oldest manifest that the gateway knows to be late enough. With its newest, every server that lags would refuse old
hours; the test of a full disk showed that. A gateway that starts later has no such old anchor, so a server with a full disk is of no use to it.

A segment's head also lists its pieces' checksums. Otherwise a file of the same shape, swapped in under an open segment, passes.

### An hour that was vouched for in part

`chaos` then broke the rule once. A server came back with another cluster's segments and manifests, and one gateway answered an hour as
23,600 for 23,950, for over 43 s after storage had healed. It looked like a race, in which a server that had just started served before it had checked.

It was not. The other cluster's hour ended sooner than ours, so no manifest contradicted another, and there seemed only to be a hole. Our next
manifest called the rest of that hour a gap, so the anchor vouched for the hour's tail. The foreign segment matched the foreign manifests, and was
sent for that tail, of which it says nothing false. The gateway kept it as the whole hour. Only the moment was chance, as repair closes such a
hole within a second or two. The tests' other cluster had always used the same epochs, and so conflicted at once.

A sealed hour is now vouched for whole or not at all, and a gateway keeps a segment only if all its epochs were vouched for.

The new case in `ForkTest` showed a second way. A server remembers the ends of an hour whose file it can't read. If that hour was foreign, the
true manifests took its place without meeting it, and what it remembered still joined the foreign hours before it to the chain.
Such ends are now forgotten once a manifest contradicts them.

## Which history wins

| Option | Why not |
|---|---|
| The newest epoch | Under the feed clock the abandoned history can be the longer. |
| Whatever a proxy sends | A server's refusal to contradict itself is the last guard against deciding an epoch twice. |
| Stop, and wait for an operator | The server would be down until someone came, for a case that the others can decide. |

The majority's wins, since proxies go on only from a manifest that a majority took. Stopping wrong answers was the smaller half:
manifests also spread by check-ins, gateways' relays and proxies' questions after an election, and each could have carried the old
history into healthy servers. So a manifest is taken from a peer or gateway only if it is shown to descend from the server's newest.

A server gives up one span for each vote, newest first, and repair finds the next conflict. That needs no search for the fork. What it gives
up is first hard-linked into `quarantine/`, which takes no space and so can't fail half-way.

Left open: a catalog has no chain. A server drops its own when it leaves a history, but a proxy that asks it just before can take a
higher version from it.

## The cost

340 hours of 20,000 phones on four servers, every node started afresh, on a machine with a load of 75 on 32 cores. Two runs each, in turn.
Every run gave the same long answer.

| | Before | After |
|---|---|---|
| First question over all 340 hours | 717, 913 ms | 643, 795 ms |
| Its CPU, all nodes | 2.3, 2.5 s | 2.2, 2.6 s |
| CPU for a count over ten old hours, mean of 400 on cold JVMs | 33, 32 ms | 34, 35 ms |
| A server's CPU in its first 15 s, with 4,080 segments to open | 4.1, 3.9 s | 5.8, 5.7 s |

Upgrading those segments took each server over 44 s of CPU, once. Full-size segments and 92 days were not measured.

## Each case in release 0.5.0

The manifest that a read names is its *anchor*.

| Piece | What ties it |
|---|---|
| A finished span's manifests | The next span's first manifest names the last. A start checks every such link. |
| A block in a log | Its digest, in its manifest |
| A segment | Its head names the span's last manifest, and the checksum of each piece. |
| A gateway's caches and copies | It takes only manifests that descend from its last, and anchors every read in them. |

A restore leaves two histories, both signed by the proxies. The one that most servers hold is the live one.

| What happened | What follows |
|---|---|
| A server returns on a disk from before a restore | Readers get nothing of that history. Until a majority has shown no conflict with it, no peer or proxy takes its manifests. It takes up the majority's history and catalog, and fetches its share again. |
| It ran through the restore, cut off | The same, once it checks in. A gateway or `dump` that starts meanwhile hears a majority first, and follows what most of them show. |
| A file is another cluster's, or another history's | It is not used, `status` names it, and it is fetched again. |
| No history has a majority | Nothing changes, and `status` says so. Empty the `data/` of the servers that should yield. |
| A gateway runs through a restore | When most servers answer from the restored history, it forgets everything and follows that. Questions under way get 503. It does the same if for 5 s most can't tie their history to its own, because its newest manifest is lost. |
| Manifests are missing on a server | It answers for nothing before them until it has fetched them, or they are [declared a gap](declared-gaps.md). |
