# Who says what time it is, and what an empty epoch means

## The problem

Decisions are for ever. One clock that is 40 days ahead could close 40 days of epochs as gaps and expire
half of the history. One that is an hour behind could refuse every report as `future`.

## Options

- **Each holder checks its own clock when asked to freeze.** A holder with a slow clock then looks lost,
  and still refuses reports at intake. Dropped on paper.
- **One cluster time for every decision.** Proxies already exchange a pulse five times a second. Each
  keeps the others' last readings, running on by its own monotonic clock, and uses the latest moment that
  a majority of voters has reached. Chosen. A dead voter's last reading goes on counting, so a death and a
  bad clock together still give the right time.

The same rule carries `--clock feed`: a proxy's reading is then the epoch of its slowest feed, and the
sealer doesn't know the difference. Readings are sent at once when they move, so a replay is not held to
the pulse. `FaultSimulationTest` sets one clock off by 5 s, an hour or 40 days either way, and loses no
report.

A majority of wrong clocks closed epochs early, until [time stopped following jumps](clock-jumps.md). It can't empty the history: the expiry mark moves at
most a minute more than an epoch with each decision, so 40 days would take over six days to burn.

## An epoch with no reports

If every feed is down, the cloak of nothing is an empty city, and a partner would read zero people. So an
epoch that no report reached is published as a gap. An epoch whose reports were all `sparse` is not a gap:
it has empty blocks, and `withheld_at_most` bounds who may be there.

## When the ledger itself is lost

The ledger's gate protects a committed entry while a majority keeps its disks. If all are wiped or
restored from a backup together, a fresh ledger would decide published epochs again. Each proxy therefore
asks storage for its newest signed manifest before it first seals, and the chain resumes from there.

We thought that was enough for the override after a lost majority too. It isn't: blocks reach storage
before their manifest, so a surviving holder could have an epoch cloaked a second time. After an override,
every closed epoch becomes a gap.

That left the same hole when nobody runs the override: wipe every proxy as the first block lands, feed
the epoch again, and storage has two cloaks of it. `ReconcilingTest` shows it under both clocks; under the
wall clock it takes machines whose clocks went back too. We weighed three cures:

- **Ask storage for its newest block.** Free, but blocks are unsigned, so one server could turn all the
  future into a gap. And the only server with a block may be down, or may keep quiet to get a second cloak.
- **Reserve epochs ahead, in the background.** Off the critical path, but a healthy ledger is then always
  behind the reservation, just like a restored one.
- **A signed notice on a majority, after the decision and before the blocks.** One more round of synced
  writes for each epoch, which releases in a queue share. Chosen.

We ran `bench` on the commits before and after it, alternately, with 20,000 phones, 1 s epochs, 3 proxies
and 10 storage servers on 3 cores, for 30 s after 25 s of warm-up:

| | Without the notice | With it |
|---|---|---|
| Send to countable, p99 (s) | 2.13, 2.14, 2.14 | 2.15, 2.14, 2.16 |
| All storage servers (cores) | 0.207, 0.222, 0.217 | 0.234, 0.230, 0.223 |

A noticed epoch's manifest may be on one server, and final there. So the gap waits until every server has
answered. That can hold a cluster up, but only after a disaster that fell within one publication.

Asking only after a start left one more hole. Of five voters, two are cut off, the other three publish an epoch, and two of those return
with old disks. One of the first two then leads, has never restarted, and cloaks the epoch again. So a proxy also asks after each election
that it wins. It does not wait for stragglers then, so a failover grows by one round trip. At first a proxy that was elected while cut off
from storage then sealed nothing, and kept the lead. A review caught that; it now stands aside after 1.5 s.

## When storage goes back too

A restore puts storage back and empties the ledger. Under the feed clock, the epochs published after the backup were then open
again, and a second cloak of other reports could be subtracted from the first. At first we only documented that.

No node can know what came after the backup, so only the operator can say. The design question was when to ask.

| Option | Why not, or why |
|---|---|
| Mark the backup | A backup is a plain copy of running servers' folders. It would take a command that everyone must remember to use. |
| Notice that the files are copies, by inode or change time | It misses a disk snapshot, and stops a cluster that was only moved. |
| Let feeds remember what they saw published | Their folders come from the same backup, and a JSON feed has none. |
| Close everything up to the wall clock | A recording of the past could never be continued. |
| **Ask whenever the ledger goes on from storage's manifest** | The runbook restores no ledger, so this always happens. The ledger's state already shows it: a manifest, and no decision. |

The answer is recorded as an ordinary gap, so no format changed, and it is one atomic entry. The price: a feed-clock cluster that
lost only its ledger now needs the command too, and gives up one epoch.

Two cases are beyond any design. If every disk, the ledgers' too, is put back to one instant, each node reads exactly the bytes that
it would after a power cut at that instant, and with no wall clock it has no other input. It must go on in one case, so it goes on in
both. And a backup from before the first epoch is a new cluster. The runbook therefore says to leave the proxies' disks out.

## Three copies before the manifest

The plan was to acknowledge at two copies and keep the release in the ledger until a third. But the
manifest needs a majority of at least four servers, so whenever an epoch can be published at all, three
servers are up. Waiting for three costs one 300 ms hedge when a server has just paused, and removed a
state from the ledger.
