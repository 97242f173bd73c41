# One publisher at a time, and shared writes

**The problem.** A cluster that kept up on slow storage disks stopped for good after one fault. A model tester found it on 0.6.0, with every sync of every server delayed.

| Sync | Proxies | Fault | 0.6.0 |
|---|---|---|---|
| 250 ms | 5 | None | Epochs were countable in 4 s, and `status --check` passed |
| 250 ms | 5 | The leader and a server are killed, and restarted after 30 s | It stopped in two runs of four, until the disks were mended |
| 200 ms | 5 | All disks stall for 5 s | Over 29 s behind, until they were mended |
| 100 ms | 15 | The same | It stopped, in both runs |
| 350 ms | 5 | None | It stopped |

**The cause.** Publishing takes six syncs in turn: two for the notice, one for the blocks, two for the prepared manifest and one for the manifest.
Once a release had waited a second, every proxy published it too, 150 ms after the last, and storage wrote each copy. A call timed out after 3 s, and was made again 200 ms later.
So once a disk's queue was 3 s long, no call succeeded, and each failure added two syncs. Fifteen proxies ask for 9 syncs a second that way, and five for 3, beside what they have queued already.

## What was changed

| Change | Rule | Test |
|---|---|---|
| Storage shares writes | A notice, prepared manifest, manifest, catalog or block that this process has written, or is writing, is not written again. | `SharedWritesTest`: 16 equal calls cost the syncs of one |
| One publisher | A publisher *claims* the release in its heartbeats while it waits for servers that answer its pings within 300 ms. Nobody stands in for one that claims. | `SlowStorageTest`: at 250 and 500 ms only the leader publishes |
| Stand-ins start a second apart | A stand-in also claims its first 600 ms. One that fails lets all others go first. The leader's site goes last. | The same: one stand-in, in time, for a leader that is cut off or slow at any step |
| Back-off | The pause after a failure doubles from 0.2 to 1.6 s. | The same: all proxies together try under twice a second |
| A hedge needs a quicker server | A block goes to a further server once one has taken twice as long as the first to answer, and at least 300 ms. If none answers, that is 1 s. Before, every 300 ms of a slow disk brought three more copies. | The same: three copies |
| An earlier warning | `status` names a server once three writes in a row took over 200 ms a sync. It was 400 ms a write, and every other write has one sync. | `SlowDiskTest` |

The warning's limit comes from the promise, and no longer from a collapse: a failover leaves publishing little over a second of the five that an epoch has.

## Measured

These are the tester's runs again, on real processes, with 20,000 phones. Each is one run, on a machine that was busy with other work. The ages are those of the newest epoch that could be counted, which reaches 15 s within the promise.

| Case | 0.6.0 | Now |
|---|---|---|
| 250 ms, 5 proxies, the kill | It stopped; 82 s old when the disks were mended. `status --check` had passed. | At most 14 s old. Epochs took 2.8 to 3.8 s. `status --check` failed beforehand. |
| 100 ms, 15 proxies, a stall of 5 s | It stopped as the disks became slow, before the stall | Epochs took 2.0 s. The stalled one took 6.8 s, and the next 1.9. |

The changes were measured apart only in virtual time.

| Change | Before | After |
|---|---|---|
| Shared writes: syncs for 16 equal notices, prepared manifests or catalogs | 32 | 2 |
| The same for blocks, or manifests | 10 | 1 |
| The claim, on disks that share nothing: publishers of an epoch at 250 ms, of six proxies | 6 | 1 |
| Back-off: tries in 30 s while storage refuses all | 600 | At most 60 |

## Options that lost

These were reasoned about, and not built.

- **Only the leader publishes.** It may reach the ledger and not storage. The planted bug `P2-only-the-leader-publishes` shows that.
- **Stand in when the publisher has made no progress for a while.** A leader on a slow link makes progress, one round trip at a time, and is late all the same. A ping needs no disk, so it tells the two apart.
- **A lease in the ledger.** It costs a commit for each takeover, just when the ledger may have no leader. Two publishers are harmless, since they send the same bytes, so a hint in a heartbeat is enough.
- **Have the leader wait for a stand-in's claim.** A new leader would lose up to a second to a proxy that it can't vouch for. So two may overlap for one release, and storage shares their writes.
- **Skip whatever the disk already holds.** What a restarted process reads back may never have been synced, so only its own writes count.

**A wrong first try.** A claim stood for as long as its proxy was up, and 400 ms more. A leader that died between two steps then held the release for 1.1 s, and a report took over 15 s. Now a claim lasts 400 ms from its heartbeat.

**Cost.** A step that takes over 300 ms brings a ping to every server, three times a second. A heartbeat has one more field. After an outage, the leader may wait 1.6 s where it waited 0.2 s.
If every server that has a block hangs, the next is tried after 1 s, where it was after 0.3 s.
