# Flows and dwell times: where the work stands

A transit agency asks where riders come from, where they go, and how long they wait. Counts can't say: a matrix that was fitted to them put 64% of trips on the wrong pair.

**This branch is not whole, and must not be merged as it is.** Reports become stored tables, in simulated clusters. No command turns flows on, no gateway reads them, and no real process has run them.
[The next steps](#next-steps) are by track. [flows-privacy.md](flows-privacy.md) derives ε and δ.

## The rule

- A *stay* is 15 minutes near one point, and a *trip* goes from one to the next within four hours. Each phone's newest fix is looked at once a minute.
- A *leg* is a trip between zones; or from its origin to the first and last flow place that it visits, and between those two; or a visit.
- Three tables count legs: zones by day, groups by hour and regions by hour. Each phone has a ration, each number a holdback, and the larger ones a median.

## What is built

| Piece | Code | Tests |
|---|---|---|
| Zones, days, settings, blocks | `model.flows`, `CatalogPart.FLOWS`, `KeyScope.flows`, `FlowValidator`, `key create --flows` | `FlowModelTest`, `FlowBlockTest`, `FlowValidatorTest` |
| The zones' file, and a cell's zone | `ZoneFile`, `ZoneLocator` | `ZoneFileTest` |
| The release rule | `cloak.flows` | `RationTest`, `FlowCloakTest` |
| Stays, trips, visits, the log | `proxy.flows`, `phones.FlowSweep`; copied in `TableImage.flows` | `StayRuleTest`, `FlowSweepTest` |
| The closing | `FlowCloser`, `FlowCloaker`, `FlowTallier`, `FlowProtocol`, `FlowProgress` | `FlowClosingTest` |
| Storage | `BlockValidator`, `FlowSegment`, `BlockReader` | `FlowBlocksTest` |
| An answer's numbers | `index.flows.FlowSum`, which nothing calls yet | `FlowSumTest` |

The tests were written after the code. Five faults were then planted, and each failed a test: a cheaper second leg, one draw for all halvings, a stay that does not move with its entry,
a second cloak after a lost decision, and a lost log that counts again. `FlowClosingTest` takes about 50 s of a core, which is too much for CI as it is.

It takes the catalog part `flows`, manifest tag 15, the format `THFB`, partitions 512 to 543, the noise stream `FLOWS`, and the proxies' messages 131 and 132. All need cluster version 7.
**If this ships after the release that has version 7, raise `FlowChange.FIRST_VERSION`** to a new version.

## The closing

An hour closes 20 minutes and a carry after its end, and a day with its last hour. No leg is logged after that, so every later table gives the same tally.

1. The leader's `FlowCloser` finds the first hour that is due. It deals the 16 parts out to the proxies (`flow-cloak`, 132).
2. Each `FlowCloaker` gets its part from one holder of each shard (`flow-legs`, 131), or else from the other. Logs are immutable, so no scan waits. If a shard is lacking, the attempt fails, and another follows the next epoch.
3. **The next epoch to be sealed carries the blocks**, if they are ready (`ReleaseBuilder`). Its manifest's `FlowProgress` says how far flows are decided, and each later manifest repeats that.
4. The ledger takes a release only if it follows the last one. So an hour is decided once, and only those bytes leave.
5. A gap in place of lost decisions gives up each hour that had closed (`EpochDraft.gapAfterLoss`). An hour that is undecided an hour after its close is a gap too.

| Option | |
|---|---|
| A ledger entry for each period, as the design had it | It needs its own notice, signature, chain, repair, backup, expiry and recovery. Not built. |
| **Blocks in an epoch's release** | It has all of those already, and the ledger does not change. A lost hour of storage takes its flows with it, and a gap carries none. |

## Where it differs from the design

| | Why |
|---|---|
| One catalog part has the switch, the zones and the flow places. A change holds from the first midnight at or after its slot. | A later change of the time zone can't put it in the middle of a day. `Place` keeps its bytes. |
| A grid is a plain lattice in degrees, not of tiles. | Tiles are renumbered when the area widens, and differ from band to band. |
| Ground in no zone is the zone `elsewhere`. | The nearest zone would get a whole suburb's trips. |
| A leg is rationed as it is logged, and one that is known after its hour has closed is dropped. | The log is then bounded, and a tally does not depend on when it is made. |
| A stay has no time while its phone is there. | A phone at rest then changes nothing, as a resting standby needs. |
| A fix that is as fine as the cells has an accuracy of 0, and one that has run out is not seen. | The entries have no more. |
| Excluded ground and leaving erase a stay only if that report stands at a sweep, or the entry goes. | Reports never touch flows. No stay is ever on such ground. |
| Parts are dealt by pair, not by the origin's region. | A busy centre is spread over all of them. |

## Measured

Trips were found by the design's rule and by `StayRule`, in the same reports of 5,000 Halvern phones, on a new seed. That was one run of a scratch program, with no phone table, so no eviction or renewal.

| | The design's rule | `StayRule` | To reach |
|---|---|---|---|
| Rough GPS: found; false | 98.6%; 0.3% | 98.5%; 0.5% | 97%; 1% |
| Network events: found; over 5 km; false | 83.8%; 97.3%; 14.9% | 84.1%; 97.1%; 15.3% | 78%; 95%; 18% |

One shard of 200,000 made-up phones, 8% of them moving, was scanned with flows off and on in turn. It was one run of a scratch program on a busy Xeon, in thread CPU time.
The scan took 84 to 91 ns a report either way. Keeping the table took 0.1 ns with flows off, and **6 to 11 ns with them on**, against the design's 4. A logged leg costs about 4 µs of that.
By their layout, a phone takes 16 bytes and each leg 16. The share of a whole proxy's CPU, and the bytes in a real process, are not measured.

## Next steps

The tracks share no files. A real cluster needs the first one, so begin there.

### 1. The operator's commands

- A `FlowAdmin` that appends a `FlowChange`, as `ParameterAdmin` does a scale. Then `zone add FILE`, `zone add --grid`, `zone list`, `set flows=on`, and `place add --flows`.
  With no zones, `flows=on` should add the finest `ZoneGrid` from a tile's side up that fits. Give `ZoneFile` the newest parameters (`PlaceFile.newest`).
- A redrawn place has a new id, so `PlaceAdmin` must hand its mark on. `key list` and `/v1/info` must show `flows`.
- Let `up` begin with flows on, from `Place.ALWAYS`, or no demo has any before midnight. `Catalog.asCreated` then has to keep that change, and `CatalogValidator.check` to check it.
- `dump --flows`, from `StoredEpoch.flowBlocks`. `status` should say from when flows hold, and name an hour that is overdue.
- Run `variants` on a zones file. Old zonings stay in the catalog for ever, at up to 1 MB each.

### 2. The proxies

- **The cells' and places' holdback must be 1.1 times as large while flows are on, with new knots. That is not built.** `RuleChange.rules` takes it from the parameters, and an hour has one set of `Rules`.
  So begin it at the hour before the first midnight. Mix the factor into the key in `HoldbackSecret`, but not for `FlowCloaker`, which takes the initial rules.
- The resting standby, by the agreement in that branch's `resting-standby.md`. `FlowSweep.afterCommit` must also run in `keepWithJournal`. `follow` must give `Visits` its `changed` run, and apply a section of changed stays and new legs.
  Waking the standby before its sweep is the simple first step. Add flows to `SameBytesTest`.
- Count stays and `ShardLegs.heapBytes` in the memory limits (`TableShare`, `TableStore`). An image copies the whole log on the heap.
- Bound `flow-legs` by pages: a day of 200 million phones may be 7 MB a reply. A block may have 8 MiB, and the ledger's entry has its own limit.
- `FlowCloser` has no deadline of its own for a call, and no metric. Put flows into `FaultSimulationTest`, and add a sweep to `Drill`.
- Under the feed clock, a recording's last hour closes only if time goes on for 20 minutes. A replay must also not outrun the closer by an hour.
- A visit that began before flows' first midnight is not counted. Shedding cuts a visit in two.
- Decide [the eviction of stays](flows-privacy.md#what-the-proof-assumes-and-the-code-does-not-quite-give). Correct what docs/exclusions.md says is remembered: a leg's zones stay for up to 27 hours.

### 3. The gateway

No new call to storage is needed. A period's blocks are in the hour after its close.

- A `FlowReader` reads partitions 512 to 543 of those spans through `BlockReader`, and keeps the decoded blocks by period. One pair is in one part (`FlowPairs.part`). A day's matrix is 16 blocks.
- A period with no block is a gap if the newest `FlowProgress.decidedUntil` has passed it, or its hour to be decided has. Otherwise it is not `closed`. Its ids come from `FlowSettings.at` its day's first slot, through `ZoneTree`.
- `complete` needs `partialShards` to be 0, and no gap, shedding or incomplete source at either end from the period's start to its close.
- `FlowRoute` and `DwellRoute` beside `CountRoute`, with `FlowSum`, CSV and OpenAPI; `GET /v1/zones`; then `throng flows` and `throng dwell`.
  A key needs `flows`, and one end in its scope. Drawn areas get 400, and with `blur` there are no times.
- `CrowdReader`, `StoredHour` and `ManifestPropagation` go through a summary's partitions. Test that counts are the same across an epoch that carries flows. A backup and a restore of one are untested too.

### 4. The checker and the studies

- `TrafficCheck` and `ReadBackCheck` take every partition under 1,024 for cells, and so will fail on a block of flows. Then the rules: k phones in each number, one release of a period, and the same tables under faults in `chaos`.
- The acceptance table through a running cluster, in Halvern and Port Ansel. The habit study with flows on. The proxies' CPU and memory, on and off.
- An independent check of [the derivation](flows-privacy.md).

### 5. The map and the manual

Pick a place or zone, and see where its visitors came from. The demo's match, a walk-through, docs/flows.md, the changelog, and a fixture for `SavedDataIT`.

## Wrong guesses

- That a test could run two and a half hours on the simulated wall clock. It took over a minute, so `FlowClosingTest` uses the feed clock, and makes a short day by changing the time zone.
- That restarting every proxy loses every log. A shard that never had a phone is rebuilt from the recent decisions, log and all.
