# No failure feeds itself

**The problem.** On 15 proxies of eight cores, 0.6.0 stopped publishing under 200 million phones, and did not resume when the load ended. Each proxy's loop was 73 to 94% busy, and its other cores idle.
With 500 million network phones it fell 54 s behind, and one proxy called ten elections in seven minutes. [Slow disks](slow-disks.md) stopped it too.
The mistake was the same each time: work that grows with lateness, and lands on one thread or one disk.

## The collapse, on one machine

The stacks pointed at the feeds' accounts, which listed up to 4,096 tiles of late rows for each undecided epoch. `checker/record/collapse.py` tests that with 15 proxies, 30 feeds and a country's map.
It has only 480,000 phones, and half of their rows come late for a minute. On 11 shared cores, 0.6.0 fell behind within 15 s, and had published nothing for over a minute when the run ended.
A patched codec logged each message's size. These are the sums of all proxies over 10 s, in one run.

| About so many seconds after the rows turned late | Largest `Progress` | Largest `Inventory` | Inventories encoded | Proxies that asked for them |
|---|---|---|---|---|
| Before | 0.9 kB | 28 kB | 1 MB | 3 |
| 10 | 712 kB | 18 MB | 1.1 GB | |
| 30 | 999 kB | 29 MB | 3.6 GB | 8 |
| 70, with the rows on time again | 1.1 MB | 32 MB | 1.6 GB | 15 |
| 130 | 1.1 MB | 33 MB | 0.8 GB | |

Of 49 dumps of three proxies' loops, 36 were in `CborCodec`: 25 decoding, and 11 encoding. One proxy ran out of direct memory.

So the inferred cause is right, with three additions.

- **The number of phones has no part in it.** A four-hundredth of them will do. The load only made the first rows late.
- **It outlasts the lateness.** Accounts are kept until their epoch is published, and none was.
- **Each attempt multiplies it.** All 15 proxies hold the same accounts, and each sent them to every sealer. A silent proxy brought a new attempt at once, and in the end every proxy was a sealer.

The same run was then made with all the changes below, on eight cores. Each column is one run.

| From the first late row on | 0.6.0 | Now |
|---|---|---|
| The newest count's age | 45 s after a minute, and then no answer | At most 10 s, as with no fault |
| The busiest loop's share of a core | 48 to 63%, once it was behind | 15 to 26% |
| What that proxy read | Up to 41 MB/s | Up to 0.8 MB/s |
| The ledger's leader | None that answered | The same throughout |

Neither was on time throughout its warm-up, on cores that were shared with other work: both had a count that was 15 to 16 s old.

## What was changed

| Change | Its own gain |
|---|---|
| Accounts have no lists of tiles, and an inventory has those of one epoch | Not run apart, but it alone ends the growth that the first table shows |
| A CBOR message of over 64 kB is encoded and decoded on a *coder* thread | A loop encodes 64 kB of it at most, and decodes none (`LargeMessagesTest`) |
| The sealer pauses between tries, for an eighth of the time that it has waited, up to 1 s | Little in a short wait: one of 3 s had 31 roll calls, and `CongestionTest` allows 30. After 8 s there is one a second. |
| The leader takes no offer while its own release is on the way into the log | With commits of 1.9 s, three epochs appended 8 releases, and now 3 |
| An empty answer about verdicts is held back 50 ms for each other proxy | One feed's lost question made 1,304 calls in 2 s, and now makes at most 44 |
| A leader's own work excuses its lag | With 1.2 or 2 s of work an epoch, five proxies had four leaders in nine epochs, and now one |
| [One publisher, and shared writes](slow-disks.md) | |

`RandomStallsTest` is the test of the whole kind. Syncs, scans and the bytes of calls take virtual time, one or two of ten stalls strike, and a minute after their end every report must be counted in 15 s.
With the proxies as they were, eight of its ten seeds fail. Three of those kept up until the stall and never recovered, and five could not keep up on their disks at all. Its map is small, so the accounts are `collapse.py`'s to test.

### Large messages

A message's size is not known before it is encoded. So the loop encodes it, gives up at 64 kB, and leaves it to a coder to start again. That needs no list of large calls, which the next new call would be missing from.
The coders are apart from the workers, so that a flood of messages can't hold up a scan, nor a scan an inventory.

The first version queued every large reply for the coders at once. That lost a bound: the loop used to encode no reply for a caller that had not read its last ones.
So a connection's large replies now go in turn, and a coder waits until the loop has taken its last result.

**Cost.** About a millisecond is wasted on each large message, and it is copied once more. It must not change once it is handed over, and a smaller call can overtake it.
Parcels and storage's answers to gateways are packed by hand, and stay where they were.

### A busy leader

To the voters, a leader whose loop is busy looks like one that is starved or on a slow link. They replaced it, and its successor was as busy, with cold code besides.

Now a leader measures how long its loop has had a core, and its heartbeats say how much delay that can have caused in the last 30 s. Voters take that off its lag.
They take the largest figure of any proxy, so a deposed leader's work excuses its successor. A starved or paused leader has had no core, and so has no excuse.

- **Not chosen: never replace a leader that answers.** A starved one then took [19.6 s](bug-core-47-a-starved-leader-commits-late.md).
- **Not chosen: back off after each election.** It can't tell a successor that is as busy from one with a fault of its own, so the second of two faults would be late.

**Cost.** Work that comes unannounced still costs one election. A leader that is both busy and on a slow link keeps the lead for longer. A pause of the whole process, as for a collection, is no excuse: Raft's own timer ends that lead.

## Every bound

*n* is the number of proxies. Bold ones are new.

### Messages

| Message | Its bound |
|---|---|
| A decision's [census and awaited towns](short-towns.md#bounds-and-cost) | 262,144 patches and 2,048 towns |
| Any call or reply | 4 MiB from a feed, 64 MiB between proxies, and otherwise 16 MiB. **Over 64 kB, CBOR leaves the loop.** |
| Heartbeat | One under way to each proxy, five times a second. It lists the shares of at most 128 epochs. |
| A feed's progress | **An account has a fixed size.** There is one for each part and unpublished epoch, of at most 128. [Only the epochs that have changed](bug-core-64-many-parts-stop-the-counting.md) are sent. |
| Freeze, and its inventory | The last decision; 128 shards, and **the accounts of the epoch being sealed**, of at most 10,000 feeds. **5,000 fingerprints of stray parcels.** |
| Tally, mirror | 128 shards. The tally's counts go by the map, and not by time. |
| Cloak, and its tallies | About 2.5 million phones a task |
| Parcels | 32,768 rows a batch; 4 MiB a page of a pull |
| Phone tables | 1 MiB a call |
| Rulings | In pages |
| A release | 48 MiB |
| A manifest or catalog | 5.5 MiB |
| A read from storage | 64 slices, 10,000 summaries, or 8 MiB of segments |

### Queues

| Queue | Its bound |
|---|---|
| Calls on a connection, and so the coders' queue | 4,096, and twice the longest message |
| A feed's batches | Four to each proxy, or eight with urgent ones |
| Batches that a proxy is copying | **[16 MiB](shedding-a-leap.md). The others wait for their turn.** |
| An epoch's rows on a proxy | **In a leap, twice its limit, and what was already on its way** |
| Copies owed to a holder that was passed over | **Those of 3 s, sent 1 MiB at a time while it is prompt** |
| Undecided epochs | 128, and a share of the heap. Each becomes a gap after 60 s. |
| Scans | A proxy that is far behind refuses tallies, and copies tables. Equal tallies are made once. |
| Cloaks | The last 16 are shared by all sealers |
| Entries on their way into the ledger | 128 MiB, for about 2 s each. **One release at a time.** |
| Unpublished releases | 8, and 64 gaps |
| JSON requests | 1,024, and a share of the heap |
| A server's checks of what it is sent | Two at once, and 256 waiting |
| A server's disk | 64 MiB. **Equal writes are one.** |
| A server's repair | One hour at a time |

### Retries

| Retry | Its bound |
|---|---|
| A feed's progress | **One renewal under way to each proxy** |
| A feed's parcel | Within its batches, until its epoch closes |
| A feed's question for verdicts | One for each shard and epoch, for 22 s. **One that nobody can answer makes 20 calls a second at most.** |
| Sealing | One attempt at a time for each sealer, **with pauses of up to 1 s** |
| A stand-in's offer | One at a time, for 2 s |
| A pull of parcels | One for each source and set of shards, whoever asks |
| A copy of a table or of rulings | One table at a time, and one page of rulings from each proxy |
| Publishing | **The leader pauses up to 1.6 s. All stand-ins together try once a second.** |
| A question to storage about its newest epoch | One to each server, 250 ms after a failure |
| An append | One to the leader at a time, for about 2 s |
| A dial | Two attempts, and a new one each second |
| A server's search for blocks | Every 10 s for each hour |

### Hedges and stand-ins

| Hedge | Its bound |
|---|---|
| A parcel's second copy | One substitute for slowness, and none while most holders are late; four holders in all |
| A tally, a standby, a fetch of tallies | Once. A tally or fetch is late only when all other sites are done. |
| A stand-in sealer | One beside a sealer that tallies. While none does, each waits as long again as the last. |
| A stand-in publisher | **None while the publisher only waits for disks; else one a second** |
| A block's next server | **Only beside a server that took half as long, or once a second if none answers** |
| A rehearsal of sealing or publishing | Once in a process's life. **None of publishing during a backlog.** |

### Elections

| Cause | Its bound |
|---|---|
| Raft's timer | 0.4 to 0.8 s, and up to eight times that on starved cores. A pre-vote comes first. |
| Most voters find the leader slow | Three times their own lag, **beyond what the lead's work explains**. Not while another site is down, or all are overloaded. One proxy stands. |
| The leader's disk is slow | Only if a majority's disks are quicker |
| A new leader can't reach storage | After 1.5 s |

## What is left

- A proxy's loop still encodes a release for the ledger, and decodes the last decision at each freeze. Both go by the map, and not by lateness.
- Every proxy sends the sealer the same accounts, so its work goes by *n* times the feeds.
- A pause of the leader's whole process still brings an election.
- It has since been [run on separate machines](where-the-time-goes.md).
