# A Raft log whose members may forget

## The problem

An epoch may be cloaked once, so a committed ledger entry must never be replaced. Raft promises that
only if disks never forget, and the fault model includes a node that returns with yesterday's disk.

`StartGateTest.aForgetfulMemberCannotUndoACommit` commits an entry on a bare majority, gives one of those
members an old or empty disk, and cuts off the others that hold the entry. With the gate switched off
(opened at once with no answers, and Ratis's votes left as they are):

| Voters | Disk | Gate off | Gate on |
|---|---|---|---|
| 3 | old | **entry lost**: the log reads `[first, after]` | kept |
| 5 | old | **entry lost** | kept |
| 3 and 5 | empty | kept: Ratis ignores votes from empty logs | kept |

An earlier trial had compared Ratis with embedded ZooKeeper 3.9.6. They committed equally fast (15 and
16 ms for 300 kB), but ZooKeeper took 1.4 to 2.6 s to replace a paused leader and lost the entry with
either disk. So: Ratis, with a gate of our own.

## Where the gate hooks in

The trial used a gRPC interceptor, which sees only incoming calls. A voter then has to find out the
candidate's floor, because the candidate also votes for itself. Ratis can load a transport by class
name, and wrapping its gRPC transport that way gives outgoing calls too. A candidate's own gate now
stops its requests, and routes apply when dialling while the log keeps true addresses.

The same hook supplies the log appender. Stock Ratis never resends what a follower once acknowledged:
with its rule put back, `theSameLeaderRepairsAMemberWhoseLogWentBackwards` was still behind after a
minute. The trial got round that by moving the leadership. Overriding one method needs no election.

## Holes found by reasoning, not by a failing run

- **Three answers of four can miss the leader.** F acknowledges an entry, is wiped, and hears from A,
  B and C, who lack it. A then gets it, and the leader commits with F's stale acknowledgement. Later B,
  C and F elect a leader without it. So unless the leader or everyone answers, a second round ends the
  term. With that, one of five can restart while another is dead.
- **An election may still be open** in which F voted before it stopped. Answers count only from 800 ms
  after the start, when that election has timed out; or from 6.4 s if a voter is unheard, since a starved one stretches its timeout. This is the gate's one assumption about time.
- **Two empty disks of three vouch for each other.** An empty member's answer now counts only in a new
  cluster, or once it has passed its own gate. Ratis's rule about empty logs is then switched off,
  since the floor does its job.
- **A floor can name an entry that nobody holds**, if the answer came from memory and a crash followed.
  Members answer once their log is on the disk.
- **After a recovery, a lost member may return** with higher terms and other committed entries. A
  recovery therefore jumps to the next multiple of 2^32 in the term. That also marks the place in the
  log for every replica, with no record of its own.

## Damage

Setting the folder aside for every fault would be simpler, but a power cut can tear the last write on
all members at once, which would empty the cluster. A bad record in the open segment only cuts the log
there; to the gate that is an old disk. Ratis's file of members has no checksum, so it is rebuilt.

On a 64 MB tmpfs filled under the leader, four times: it stopped with "No space left on device", the
slowest commit took 1.2 s, and it was back 1.1 to 2.6 s after room was made.

## Snapshots after a pause

A follower was stopped with SIGSTOP while 50 MB was committed, then woken under load, 25 times a run.

| | Left behind for over 15 s |
|---|---|
| Installs and appends overlap, as in stock Ratis | 3 of 25 |
| One at a time, with the log flushed before and the load awaited after | 0 of 50 |

The committed test holds the links instead of stopping a process. It passed 30 rounds even with the two
waits removed, so it covers installing but does not reproduce the race.

## Snapshots for a dead member

In an hour's run, the new leader's memory stepped up twelve minutes after the old one was killed. Our guess was Ratis's log cache, or
a log that is not purged while a member is dead. Both were wrong: the step comes *with* the first purge. From then on the dead member
needs a snapshot, Ratis tries to send one five times a second, and each try's timer holds its bytes for 24 s. A class histogram showed
121 `InstallSnapshotRequestProto`, of a 568 kB snapshot. That is bounded, but at 120 times the snapshot, which grows with the city.

A member that has been silent for 5 s now gets only heartbeats until it answers. These are single runs at 4 million phones with 4
storage servers, with the leader and a storage server killed early on:

| The new leader | Before | After |
|---|---|---|
| Resident MB before the first purge, and four minutes or more after it | 453, 559 | 451, 453 |
| Live heap after the purge, MB | 127 | 39 |
| `InstallSnapshotRequestProto` objects in it | 121 | 1 |

With one proxy of five stopped, we then replayed 66 hours of 40 phones. The leader's live heap went round between 29 and 49 MB, and its
ledger's folder between 5 and 13 MB, through three purges.

## Large entries

Chunks sent by each proxy would interleave, so replicas would need a table of unfinished entries, a
rule to evict them, and a place for them in snapshots. Instead the whole entry goes to the leader, which
writes its chunks in a row. At most one entry is unfinished, and a snapshot waits for its end.

## Measurements

Separate JVMs (JDK 17, 768 MB heaps) on loopback with TLS, driven by a throwaway script. The machine
had 32 AMD EPYC cores and a load average of up to 100 from other work, so the tails are pessimistic.
Three voters and a separate heartbeat connection, unless stated.

| | Median | Range |
|---|---|---|
| Commit 100 B, at the leader / through a follower | 6 / 9 ms | |
| Commit 300 kB | 6 / 10 ms | up to 26 ms |
| Commit 5 MB | 30 / 41 ms | up to 83 ms |
| Commit 48 MiB | 280 / 295 ms | up to 418 ms |
| Leader paused, to the next commit (15 times) | 0.86 s | 0.55 to 1.2 s |
| Leader killed, with a JVM only seconds old among the rest (15) | 1.25 s | 0.77 to 4.9 s |
| The same, in two runs side by side (14 each): separate heartbeat connection | 1.36 s | 0.88 to 2.5 s |
| ... and one connection, **as shipped** | 1.28 s | 0.71 to 1.6 s |
| Launching three JVMs, to all following (4 starts) | 4.0 s | 3.2 to 7.0 s |

A leader paused for 90 s followed the new one as soon as it woke. With five voters and 300 kB every
10 s, the leader's process used 5.7% of a core and a follower's 2.8%, in their third minute; two fifths
and a third of that was still the JIT compiler. They had 45 and 28 threads.

Five runs of random faults (kills, pauses up to 12 s, empty and old disks, everyone killed at once), with
three or five voters and a listener, took 113 faults and acknowledged 12,219 entries. None was lost and
no replicas differed. A sixth run, at a load average of 240, had no settled leader 40 s after all its
members were killed; the JVMs alone took 20 s to start, and leaders came and went. That led to the
single connection, which spares a new leader its TLS handshakes. It was not retried at that load.

## What the code assumes of Ratis

Each was read in the source of 3.3.0. The last column is the class that settles it.

| Assumption | Finding | Where |
|---|---|---|
| An entry counts toward a commit only once it is synced | Holds, with the default flush settings | `SegmentedRaftLogWorker`, `RaftLogBase.updateCommitIndex` |
| So is its file's name | **Wrong**: Ratis syncs no folder. We do, from its flush hook. | `BufferedWriteChannel`, `AtomicFileOutputStream` |
| What a start reads is on the disk | **Wrong** after a killed process. We sync each segment first. | `SegmentedRaftLogWorker.start` |
| A failed write or sync ends the log, and we are told | Holds; other exceptions close the server, which we watch | `SegmentedRaftLogWorker.run` |
| A vote is saved before it is given; listeners give none | Holds | `RaftServerImpl.requestVote`, `VoteContext` |
| A vote that names no last entry counts | Holds | `LeaderElection.nonEmptyLog` |
| With composing off, entries are in the log when the call returns | Holds | `RaftServerImpl.appendEntriesAsync` |
| One thread's writes keep their order | Holds: each waits for its turn in the pool | `RaftServerImpl.executeSubmitClientRequestAsync` |
| A leader is ready only when all is applied | **Not quite**: it is ready just before its own first entry, the one that marks a recovery. So only a gap may follow that mark. | `RaftServerImpl.applyLogToStateMachine` |
| A leader lists its own commit first | Holds | `RaftServerImpl.getCommitInfos` |
| The log is purged only after our snapshot returns, and not if we decline | Holds | `StateMachineUpdater.takeSnapshot` |
| A received snapshot is not synced, drops queued writes, and loads on another thread | Holds; we sync it and wait for both | `SnapshotManager`, `SnapshotInstallationHandler` |
| A listener that joined stays "unready" under that leader | Holds; we hand the lead over | `LeaderStateImpl.checkStaging` |
| The election timer takes the server's monitor | Holds; hence `ListenerPromotionFix` | `FollowerState.runImpl` |
| A long pause closes the server, and a failed bind exits the JVM | Holds; both are switched off | `RaftServerProxy.handleJvmPause`, `GrpcServicesImpl` |
| Every connection has its certificate checked | **Wrong**: see below | `GrpcUtil.buildSslContextForClient` |

No test can cut the power under Ratis's own files, so the two syncs rest on reading alone.

## A revoked member

Its calls were refused, but the leader's stream to it stayed open. Stopping by name is not enough, since
a member's certificate is accepted at any member's address, so every connection is also dialled again.
The test still failed: the new connection resumed its TLS session, and no certificate was looked at.
Netty has a hook for resumed sessions, but under gRPC it was never called. The client's session cache is
now off.

## Two histories with the same terms

Once the loss of every disk needed no command, a fault run (seed 4100) emptied them all, and later gave one member its disk from
before. It never caught up, and a third of all reports were `unknown`. The new log had begun at term 1 again, and Raft takes equal
terms and indexes for equal entries. A restore from a backup has the same flaw.

| Option | Why not, or why |
|---|---|
| Set a log aside whenever it makes no progress for a minute | Two members on a slow link could both do so, and lose the majority. |
| A new generation for a new cluster | It does not cover a restore, and a generation makes the first epoch a gap. |
| A random jump in the term at a cold start | The lost history could have the later terms, and win an election. |
| **A cold start moves to a term that counts the clock's seconds** | New terms pass every lost one. A leader with a later term at an index that a member has applied then proves that member's log foreign. |

"New terms pass every lost one" was wrong, as a review showed with a failing test. The lost history has the later terms if it had
been through a recovery, or if one voter's clock was ahead at a cold start. The returning member then won an election, and all the
*others* set their logs aside. The cure needs no clock: if a majority is through its gates and has never heard of the term of my last
entry, that term was not elected in their history. Members at their gates prove nothing, since one of them may have an old disk.
So if such a disk is put back while every voter is down, it still wins; `node recover` and storage then restore the ledger.

The `unknown` verdicts had a second cause. Feeds kept asking the stuck proxy, since it answered, though with no rulings.
They now turn to another. A proxy with a full disk for over 20 s would have done the same harm.

## Entries and state

| Entry | Says |
|---|---|
| `Release` | An epoch is cloaked so, or is a gap. It wins if it follows the last, unless a change of places or parameters for its epoch has overtaken it. It also holds what the next epoch needs to judge its sources. |
| `Published` | Storage has every release up to an epoch, so verdicts may be given. |
| `Change` | A version of the catalog. The first of each version wins. |
| `TimelyChange` | The same, for a change of places or parameters. It is passed over if an epoch of a later slot than it was checked in has been decided. |
| `Closed` | Some feeds have closed, so their phones are not missing. Only earlier releases wrote it. |
| `Resume` | Decisions go on from a manifest that storage has and the ledger has lost. |
| `NothingLost`, `StartOver` | After a recovery: no gap is needed; or the cluster's first releases are dropped. |

The state, which a snapshot holds, is the catalog, the newest manifest, the last 128 decisions and the unpublished releases. Entries and state are [CBOR](../docs/developers/formats.md#parts),
which no proxy of release 0.4.0 can read.

## A member's rules in release 0.5.0

Members talk gRPC. They bind `listen` and dial through `routes`, like the rest of the node. `mvn -pl ledger -am test` runs real ones.

### At the gate

1. The member refuses Raft's calls, and asks the others for their term and last entry. They answer
   even while at their own gates. The newest log among the answers says who the voters are, so a
   settings file with an older catalog works as long as it, or the disk, names one live member.
2. It waits for both other voters of three, or three others of five. A member that is itself waiting
   with an empty disk does not count, unless the cluster is new. It also waits out any election that it may have voted in: 0.8 s if every
   voter answers, and 6.4 s if not.
3. If neither the leader nor every voter answered, it asks again, and those who answer promise to end
   the current term. This costs one election.
4. The highest answer is its *floor*. From then on it follows no leader of an earlier term, and votes,
   even for itself, only in a later term and for a log that reaches the floor.

### Its files

A member takes a snapshot after 16 MiB of log, or after the snapshot's own size if that is more, and
purges all but the last 16 records before it, to the nearest segment. Every start checks the files:

| Damage | Result |
|---|---|
| A snapshot or closed segment fails its checksum, a segment is missing, or the term file is unreadable | The folder is set aside and the member rejoins empty. |
| The open segment has a torn or bad record | The log is cut there and the leader sends the rest. A power cut can do this to all members at once. |
| The file that lists the members is wrong | Nothing: it is rebuilt from the snapshot and the log. |
| A file can't be opened or read | The member waits, and `status` names the file. Read errors that last a minute are a bad sector: the folder is set aside. |

### Changing members

The leader moves the members toward the catalog, one a second. A new proxy joins once it is running
and through its gate. A voter leaves only after the new voters have joined, and only if a majority of
the rest is up. A leader hands over if it is draining, if its disk is slow, or if most
of storage has not answered it 1.5 s after its election (30 s while storage may still be starting). It picks a voter of another rack if it can. If most voters don't answer it within 0.7 s, it picks none, and steps down. A draining voter gives its vote to a listener, if there
is one, and otherwise keeps it until it is removed.

A member keeps the first address that it learns for a name until it restarts, and its settings
outrank the log. To move a proxy to another address, add it under a new name.

### After a recovery

The ledger resumes from the newest log among the voters that answer, in a term above any that the lost
ones could have reached. Every proxy learns of the recovery at the same place in the log, and skips the
epochs that may already have been decided. A member that returns later with its old disk sets it
aside. A recovery is ignored if the cluster turns out to have a leader.

| After a recovery | The proxies |
|---|---|
| Under the wall clock | make a gap of every epoch that has closed. |
| Under the feed clock | make a gap up to storage's newest [notice](#when-every-disk-is-lost), or none if all that has a notice is published. |
| Storage has notice of an epoch whose release is unpublished | drop those releases, since another cloak may have begun to leave. |

### After every disk is lost

After each start, and each election that it wins, a proxy asks storage what is newest, and seals and
publishes nothing until the ledger has got that far:

| Storage shows | The ledger |
|---|---|
| A newer catalog | takes it, or only its revocations if it would alter epochs that the ledger has published. The proxy asks that catalog's servers, so its settings need name only one that is left. |
| A catalog that lacks a change of the ledger's | goes on with the one that more servers hold, and with [all that either revoked](../docs/reference/security.md#keys). |
| Epochs that its settings, or one server's catalog, would give other places or rules | goes on with a catalog that fits the digest in the newest manifest. If it has seen none, or only settings of an earlier version, it waits, and `status` says what to do. If every copy is lost and no place or parameter had changed, raise the catalog's `version` in the proxies' `settings.json`, and revoke again what was revoked. |
| A newest manifest of release 0.4.0 or before, which has no digest | reads which places that epoch has. Of the catalogs that fit those, it takes the one that most servers hold, or that all nodes agree on. If no server has one, it waits for `throng node recover NAME --settings`, your word that this proxy's `settings.json` has the last change. |
| A newer manifest | goes on from it. |
| On most servers, other manifests than those that it has yet to publish | gives its own up, goes on from storage's, and makes a gap of the rest. |
| A newer notice | makes a gap of those epochs, once every server has answered that it has no manifest for them. `status` names any that it waits for; start it or remove it. |

The leader goes on asking, one server every 2 s, and all of them while publishing stands still.

When all voters start together, they move on to a term that counts the seconds on their clocks. So the new history
repeats no term of the lost one. A member that later rejoins them with a disk of that history sets it aside, whether its terms are
earlier or later than theirs. If such a disk with later terms is put back while all are down, it wins the election, and the others set their logs aside.
The ledger then [recovers](../docs/guides/recovery.md#recover-from-a-lost-ledger-majority) by itself, provided that every voter answers and none has an empty disk. What was published is in storage, and is kept.

### Bounds

The log is in segments of 8 MiB.

| What | Bound |
|---|---|
| One entry | 48 MiB, written as records of 1 MiB |
| Entries under way from one member | 128 MiB; each counts 64 KiB extra |
| Time until an append fails | 2 s, plus 1 s for each 8 MiB. It may be committed all the same, and more than once. |
| Silence before an election | 400 to 800 ms; up to eight times that on a member that is starved of CPU |
| A leader that most voters find [slow or gone](racing.md#each-case-in-release-050) | is replaced at once: one of them calls an election |
| A leader whose disk is slow | hands over once a majority has had an entry for half a second that it has not synced; if it can't, it stops after 10 s without a sync |

## The ledger in release 0.7.0

### What it survives

A committed entry is never lost or replaced while one member at a time comes back with an old, empty or damaged disk.
If more do, entries may be lost, but [storage](#when-every-disk-is-lost) still keeps an epoch from being cloaked twice.

| | 3 voters | 5 voters |
|---|---|---|
| Voters that may be down | 1 | 2 |
| Voters needed for a cold start | 3 | 4 |

Use five in production. With three, restart a voter only while the other two are up, or commits stop until all are back.

### The start gate

A member can't tell whether its disk is yesterday's. So at every start it waits until both other voters of three, or three others of five, have said
how far their logs go. It also waits 0.8 s, or 6.4 s if a voter is silent. Afterwards it votes only for a log that goes as far as theirs.

### Files

In `data/ledger`, `raft/` holds the log, the vote and one snapshot, and the file `recover` asks for a recovery.
A member that finds `raft/` damaged moves it to `set-aside/`, and rejoins empty. You may delete `set-aside/` once the member is up.
Deleting `data/ledger` on one member at a time is safe. An [entry](../docs/developers/formats.md#parts) may have 48 MiB.

### Revoked proxies

A proxy can be revoked only after it has given its vote to another. From then on it is sent no entry, snapshot or vote, and its own are refused.
A proxy that starts takes no reports until most of storage, or else the ledger, has told it who is revoked.

To move a proxy to another address, add it under a new name.

### Recovering from a lost majority

If most voters' disks are gone, committed entries may be gone too. The ledger then waits for you to
[run `throng node recover`](../docs/guides/recovery.md#recover-from-a-lost-ledger-majority), and resumes from the newest log that any proxy has.
It waits for a proxy that may have that log until `--without` names it, or for a minute if that proxy gives no sign of life.
If that proxy has no vote, or the others' settings don't name it, the voters first copy its log.
If most of that log's voters are revoked, the newest catalog's voters take it over, once most of them run.
A recovery is ignored if the cluster has a leader.

Epochs that may already have been decided become gaps. Under the wall clock, those are all unpublished epochs that have closed.
Under the feed clock, they go up to storage's newest notice.

### When every disk is lost

The ledger can't tell empty disks from a new cluster, or a backup from the present. Storage can: before any byte of an epoch leaves the proxies,
most storage servers have synced a signed *notice* that it is decided. So the proxies go on from storage's newest manifest and catalog.
An epoch with a notice but no manifest, not even a prepared one, becomes a gap. This needs no command, except where `status` says that the proxies wait:

- **A storage server does not answer.** A majority's word is enough, except before `upgrade finish`, or after further losses. Start the server, or remove it.
- **No catalog fits the newest manifest.** If every copy is lost, and no place or parameter had changed, raise the catalog's `version` in the proxies'
  `settings.json`. Then revoke again what was revoked.
- **That manifest is of 0.4.0 or before, and no server has its catalog.** Run `throng node recover NAME --settings`,
  which is your word that this proxy's `settings.json` has the last change.
- **A replaced key has signed more than the ledger has.** [Take it or give it up](../docs/guides/certificates.md#backups-from-before-a-rotation).
- **The cluster runs on the feed clock,** which goes back with the disks. The proxies refuse feeds until
  [`throng reopen`](../docs/guides/recovery.md) says how far the cluster had been fed. They also wait whenever the disks may have been put back.
  Each notes the newest epoch in `/dev/shm`, and they go on only if one has that note and no note is ahead of the disks.
  `reopen` closes every noted epoch, even one from before `cert rotate`, whatever time it is given.

[The journal](ledger.md) has the members' exact rules, and how they were tested.
