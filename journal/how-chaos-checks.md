# How `chaos` checks the promises

[The manual](../docs/promises.md) states the promises. This is how the run of release 0.5.0 checks them, and what it leaves to other tests.

## The run

`chaos` starts 3 proxies and 6 storage servers in three sites, and 2 gateways, as processes. Epochs are 2 s, and `carry` is 12 s.
The cluster's clock is set so that an hour ends during the run, and with it a slot of the named places.

| Load | |
|---|---|
| 30,000 simulated phones | Half are [rough](../docs/guides/simulator.md): 1 to 7 s late, with lost reports and poor fixes. Those claim 30 km, or 10 km in the one part whose `max-error` is 300 m. Two thirds are drawn into two crowds, so that the holdback leaves regions and vectors. |
| Two well-behaved sources | One has the western crowd's district, and names no part. The other has the rest, in two named parts. One phone in 17 changes source every 8 s. |
| An unruly feed, and JSON | Each has 1% of the phones again: half with the same reports, some too late, and half with others from elsewhere. Each also has phones of its own, which fall silent after a good, poor or outside fix. Neither is ever complete, so both are declared to serve only the north-eastern tile. `--no-unruly-feeds` leaves them out. |
| A partner | It asks each gateway for its newest epoch ten times a second, and ten more counts a second about places, circles and polygons, past and future. Every two seconds it asks for a heat map, a forecast, a series as CSV, and both CAMARA answers. |
| Old hours | If the faults need a history, storage is first given 48 hours (`--old-hours`) of made-up objects, the first of them in version 1 of the formats. The partner asks ten more counts a second about those. |

The servers are the shipped ones. Their `routes` setting sends every link through a relay in the
checker, which can cut either direction. The relays before storage hold the run's own certificates,
and so see each frame in the clear. Proxies run under libfaketime if their clocks are to jump.

Faults come in rounds, drawn from the seed. A round strikes at one step of an epoch, lasts 1 to 7 s
(one in twelve, up to 90 s), and is healed. Within two minutes the cluster must be healthy, answer new reports, count a new
epoch and every old hour, and have three equal copies of every block. The next round follows at once, and the first as soon as the cluster is healthy. One round in five is
a fault of every storage server, or one of the table's from `clock-jump` on. One in five of the rest tests `complete`: for up to 15 s from mid-epoch, it kills two proxies,
splits them from the rest, or cuts off the main feed. Of the others, one in four goes beyond the budget.

| `--faults` | What happens |
|---|---|
| `kill`, `pause`, `restart` | SIGKILL, SIGSTOP or SIGTERM, to any role. The first two also hit the whole cluster, and `kill` any two proxies. |
| `isolate`, `mute`, `deafen` | A node or a feed is cut off both ways, can't send, or can't hear. Held bytes arrive when the cut is mended. A mute feed stalls and resends through every proxy; a deaf one never reads its verdicts. |
| `cut-from-storage`, `cut-from-proxies` | A proxy reaches the ledger but not storage, or the reverse; a gateway loses most of storage. |
| `flap` | A node's or a feed's connections break twice a second. |
| `split` | The cluster falls into two sides. Or two proxies lose the rest, and each feed reaches both sides or one. |
| `empty-disk`, `old-disk` | A node is killed, and returns with nothing, or with its disk from the run's start. These also hit every proxy at once, and so the whole ledger. |
| `flipped-bit`, `torn-write` | It returns with a bit flipped in any file, or without the end of its last write. |
| `full-disk` | Its data is moved to a tmpfs, which is then filled. Without root this is counted as `skipped_full-disk`. |
| `clock` | It runs 5 s, an hour or 40 days ahead or behind. Retention is 30 days. |
| `replace` | A proxy or storage server is added, and another is drained and removed. |
| `slow`, `slow-link` | A node runs for 30 ms in every 180. Or each of its links waits 100 ms before it passes what it has read. |
| `slow-follower`, `thin-follower` | The same delay, on a proxy that does not lead. Or each of its connections carries 10 kB/s. No report may be lost. Slow links last an epoch longer than their round. |
| `foreign-files` | A storage server returns with another cluster's segments in place of its own, and perhaps its manifests and logs. |
| `forked-disk` | It returns with its disk of a history that a restore gave up. The gateways served that history, and ran on through the restore. |
| `no-descriptors` | A running node, or every storage server, can open no file or connection (`prlimit`). |
| `deleted-folder` | A running node's `data/` is deleted. Here and in the last, a proxy may stop and be started again; no other node may. |
| `clock-jump` | The clocks of most or all running proxies go 40 days ahead, and come back. Without `faketime` this is counted as `skipped_clock-jump`. |
| `lost-hour` | Every copy of an old hour is deleted, in half of the rounds with its manifests. Questions about it must fail naming it, or be right; `gap list` must name it; and after `gap declare` it must be a gap. |
| `kills-in-turn` | A proxy is killed early in an epoch and started again, and another is killed once all is well. No report may be lost. To strike twice in one epoch, add `--epoch 10s`. |
| `removals-in-turn` | Three storage servers are added. Then the three homes of some blocks are killed and removed, each as soon as all is well. "All is well" must mean three copies. |
| `site` | A site's proxies and storage servers are killed, paused or cut off. No report may be lost. It needs six storage servers; runs without it have four, and no sites. |
| `rolling-restart` | Each proxy and storage server is stopped and started without `drain`, as soon as all is well. No report may be lost. |
| `quick-succession` | Four times, as soon as all is well, another proxy and storage server are killed, paused or cut off for 1.5 s. No report may be lost. |
| `dead-feed`, `takeover` | The western feed is cut off until its phones are no longer carried. In a takeover the main feed then gets them. |
| `overload` | The proxies get room for three times the run's phones, and six times as many report. |
| `closed-feed` | The western feed closes cleanly. Its next run starts after its phones have run out. |
| `dead-producer` | One part of the main feed runs on, but gets no reports for as long. |
| `deploy` | The western feed and that part each get a second run. Both runs share the reports for two epochs, and the old one closes. No report may be lost. |
| `switch-off` | A tenth of the phones switch off for good. |
| `no-fix` | A fifth of the western feed's phones have no fix until they have run out. Only `--faults` brings this and the next. |
| `lapse` | A seventh of the station's crowd runs out, reports for two epochs, and runs out again. |

| Step | The fault strikes |
|---|---|
| `take`, `freeze`, `decide` | while reports arrive; as the grace ends; between then and the first block |
| `blocks`, `manifest`, `answer` | while a relay holds the epoch's first block, its first manifest, or the manifest that would make a majority |

A seed settles the faults, phones and questions, but not how processes interleave, so a replay is
likely to fail again, not certain to. A failed run keeps its folder and prints the command.
Every run lists, under `nothing_to_check`, the checks that it gave no work, such as freshness when no epoch was within the budget.

| In the folder | |
|---|---|
| `faults.jsonl` | each fault and recovery, and any spell when the machine had no core or disk to spare |
| `reports/` | every report and verdict, 28 bytes each, and each epoch's phones as the checker works them out |
| `answers.jsonl` | every question and answer |
| `storage.jsonl` | every frame that a storage server received |
| `cluster/` | the nodes' data and logs |

All nodes share the machine, so a run needs about four idle cores. On a starved machine it finds
freshness and availability broken, and says so.

### Other runs

| Command | |
|---|---|
| `chaos --seed 7 --duration 7m --proxies 5 --storage 6` | Longer and larger. It takes over 5 minutes to span a whole slot. |
| `chaos --once-each --faults lost-hour,clock-jump` | One short round of each kind, however long that takes. The first comes once the run is a `carry` old. |
| `chaos --cold-start` | The first round strikes two epochs into the run, even if `status --check` does not pass yet. That is more than is promised. |
| `chaos --holdback 0 --carry 30s` | Other [rules](../docs/reference/cli.md): plain k-anonymity, and the usual carry. |
| `chaos --min-phones 6000 --max-delay 3s` | The western source gets these [limits](../docs/reference/cli.md#source). |
| `chaos --network` | A mobile network's events: coarse, 5 to 20 s late, and under a carry of a minute. A quarter of the phones report only just before they would run out, so silences scale with the carry. |
| `chaos --network --carry 1h --faults kill,site,rolling-restart` | Those phones report once, and must be counted through every fault. Faults of feeds, and `--once-each`, would wait for the carry. |
| `chaos --full-size` | 4 million phones and the stadium on 5 proxies and 40 storage servers, for 5 minutes. Each round kills or pauses the leader and a storage server as an epoch closes. |
| `chaos --dir D --duration 5m` | Loads and checks a running cluster, on any machines, while you cause the faults. `D` holds `operator/`, `feed/` and `partner.key`. Add `--safety-only` for faults beyond the budget. It can't see storage's traffic or the servers' files, and holds only `present` of a place to the truth. |

## The checks

The checker shares no cloak or index code with the servers. It uses their formats and grid to decode what
storage receives, JTS for geometry, and GeographicLib for circles. From the reports and verdicts alone it works out each epoch's
phones: the newest report wins, and is carried and moved. Where a fault hides a report's fate, it allows each outcome.

| | Check | A planted bug that it catches |
|---|---|---|
| P1 | When an epoch's first acknowledgement arrives, at least two servers have confirmed each block, which is what P1 needs. The stored weights hold every phone, and no [pool](../docs/reference/counts.md#what-an-object-holds) passes on more than it may hold back. No manifest expires anything early, whatever the clocks say. | recording a release as published when its sending starts; carrying nobody; expiring early; "all is well" before a repair |
| P2 | Each gateway counts each epoch within an epoch and 5 s of its first report being sent. No answer about "now" lacks an epoch acknowledged 15 s before. A question that names an epoch, asked as it is acknowledged, gets it. | no stand-in for a leader that can't reach storage; "all is well" with one copy of some reports |
| P3 | Every count and heat map equals a plain scan of storage, for areas and places, but for what is listed below. CSV and CAMARA restate such a count. The true number lies within `min` and `max`, and `estimate` within its own range. | summing without one partition; mapping the wrong epoch; keeping the caches of a fork |
| | The phones fill every object, with no refused report and no phone twice. No place's number exceeds the phones that were there, or is further under them than the holdback allows. Each `duplicate`, `late`, `inaccurate` and `outside` is right. | letting an older report win; not moving a carried phone; counting visitors twice |
| | In each area that is asked about, each epoch's `complete` is what the rule makes of the record, wherever [the record decides that](#where-the-record-leaves-complete-open). It is `false` with over 2% of 8,000 phones kept out. | ignoring a break, a lost table, `max-delay` or `min-phones`; doubling `min-phones`; settling one epoch too soon or too late; taking a deploy, or phones that switch off, for a loss |
| | `coverage` is as near to the share of the area's phones that were counted as is promised, and is a number for the whole service area, and where the area's districts all lost the same share. An area whose tiles lost evenly is held to 0.02, or to 0.05 if it has phones in a district that was spared. If a stopped feed is the run's only fault, it is `null` only for cutting an uneven loss. | missing too few; never knowing the loss |
| P4 | Closed answers are asked again during the faults, and of every gateway at the end. Gateways agree on every open answer from the same epoch. No epoch is published before it has truly ended. | closing a window early; following a clock's jump |
| P5 | Each frame from a proxy is exactly the encoding of blocks, a manifest or a catalog, or reads back the places of an epoch that storage has. An expiry mark follows from the manifests. Each region has k users, and the minimum area of served ground. A listed patch has had k phones in it, or is ground that the operator declared, and each of its numbers is 0 or at least k. A manifest has no part that the checker has no rule for. A catalog's sources have no limits that nobody set. Frames, files, logs and metrics are searched for phones' names, hashes and positions. | releasing k - 1 users as k; logging a position |
| | What the pools hold back has the stated mean, and varies. The total includes the sparse, and those without a position. A patch's counted, missing and lapsed phones are held back, and so are a manifest's phones with no position or velocity, in doubt, or in blank tiles. Those, and a place's notes, are blank or at least k, and no more than there were. | forgetting the holdback; holding back a constant; leaving the sparse out of the total; stating the very phones of a patch, or of the blank tiles |
| P6 | Storage receives one block for each partition and epoch, and one chain of manifests, and serves those. Most servers have confirmed an epoch's notice before its first block is sent. Only blocks sent as the whole ledger is lost may be of an epoch that becomes a gap. | cloaking an epoch twice; giving no notice |
| P7 | No report is counted in a tile under k, refused as sparse in a fuller tile, or answered before its epoch ends. | counting a tile under k |
| P8 | With `--exclusions`, one phone in 97 opts out, and three crowded squares are excluded: one throughout, one until the hour ends, and one from then. Each verdict is right, no object or place needs such a phone, and just the areas that meet a square are marked. Answers with blanks for it are not scanned. | tallying a refused position; sending an opted-out phone's poor fix |
| available | Within the budget, the verdicts, phones and answers are as promised. After every round, the cluster recovers. | ignoring a declared gap |

`checker/planted/run` compiles each of these bugs into a copy of the jars, and fails unless `chaos` finds its
promise broken. It runs one for each four cores, or `JOBS` at once. `mvn verify` makes short runs with 2 s epochs (`PromisesIT`), and holds slow links and faults in turn to 15 s with 10 s epochs (`FreshnessIT`). `ExactCountsIT` holds `count` to a scan of
`dump`, and shows that a second cluster cloaks the same reports otherwise, so that the holdback follows from nothing that storage knows.

### Where the record leaves `complete` open

The checker has its own code for the rule. It allows either answer only in these cases, and counts them by cause, as in `complete_open_for_fault`.

| Case | Why |
|---|---|
| A number is within 60 phones of its limit, or is from 40 to 160. | The holdback is secret, and 60 is four of its deviations. |
| The service area has 55 phones that are refused or have no position, and with 104 more they would be 2% of the area. | The same, for the wider holdback of a patch |
| 40 phones are out for want of a fix, or up to 8% of an area may have run out again since they returned. | An area gets only its share of a patch's phones. |
| Phones run out near a pause of 0.5 to 3.5 s, or within 0.5 s of an epoch's edge. | A feed reads its own clock, and the limit goes by its usual pauses. |
| It is at most a carry and two epochs after a fault of servers or links beyond the budget. That time starts when every node is ready and the feeds are back. | Clients can't see which phone tables were lost, or what a feed got through. |
| The cluster missed reports in the run's first two epochs, at most a carry ago. | The sources were then new for longer. |
| With `--dir`, a source of the cluster that the run does not feed may serve the area. | Clients can't see where its phones were. A `true` against the run's own sources is still wrong. |

A short count that does not say `false` fails the run in these cases too.

### What `chaos` can't see

These promises have other evidence:

| Promise | Evidence |
|---|---|
| A server has synced what it confirms | Power cuts on [separate machines](fault-testing.md#the-runs-of-release-030), with release 0.3.0. A killed process loses no page cache. |
| An acknowledged report is on three disks, not just two | `FaultSimulationTest`, whose storage takes no manifest before each block has three copies |
| Expiry deletes whole hours, and changes no later answer | `RepairTest`, `HistoryReaderTest` |
| No I/O error is taken for final | `PassingErrorsTest`. `chaos` causes only those of a full disk, missing descriptors and a deleted folder. |
| Replays under `--clock feed` | `FaultSimulationTest`, `ExactCountsIT` |
| A gateway's damaged copies of past hours are dropped | `SegmentsTest`, `SegmentFilesTest` |
| A step, and its peak, are the same in a window of any length | `LongWindowTest`, `SeriesTest` |
| The holdback hides a phone over time | The observers of [privacy.md](../docs/reference/privacy.md). `chaos` takes one sample of each pool. |
| A place's numbers are exact before their holdback, through a failover too | `VisitsTest`, `FaultSimulationTest`. `chaos` holds them to bounds. |
| An estimate or forecast is close to the truth | [accuracy.md](../docs/reference/accuracy.md) |
| Revoked keys and certificates stop working | `CommandsIT`, `TokenTest` |
| Backups restore, and a lost ledger majority recovers | `BackupIT`, `OperationsIT` |
| Stored data opens in later releases | `SavedDataIT` |

Nor can it see:

- A real jump in time and `clock accept`; clocks that jump back or drift; or a wrong clock on most proxies as they start.
- A slow disk, or distance between sites. `checker/record` has both.
- What only shows with many phones, such as a collector's pauses or scans ahead of an epoch's close (add `--phones 150000`), or under a client that abuses its limits.
- Whether the scrubber finds damage by itself, since the checker's own reads find it first.
- A restore, an upgrade or a `set` in mid-run; nodes whose parameters differ; or whether an alert fires.
- A phone with both fine and coarse fixes, or a fix that is spread beside an edge. Of a region's witnesses, only that k have their own fixes in it.
- A place's `min_stay`, or places that overlap.
- Whether the `null` coverage of an uneven loss could have been a number. It is held to the formula.
- A needless `false` in an area that a failing source does not serve, since both well-behaved sources have phones nearly everywhere.
- A source that breaks only `refused` or `carry-too-short`: the checker has those rules, but no such load. It has no rule for how long `lost` holds. The proxies' own seeded tests have them all.
- The `coverage` of the whole service area under shedding. `OverloadIT` and `checker/record` check that.
- A leak through when a proxy calls storage.
- Within a circle, errors under 7 cm of radius; in `visits`, 2% of a circle's inflow and drift or what those 7 cm let in, and the estimate for a window that reaches the future.
- A phone's id or position in an encoding other than plain integers or decimals. Large runs search for two million of their positions.
  Files, logs and metrics are searched once, at the end, so what was deleted before then is not.

CI also drives the real feed and proxy classes through 3,000 seeded fault schedules in virtual time (`FaultSimulationTest`; replay one with `-Dseed=N`).
