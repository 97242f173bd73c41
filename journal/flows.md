# Flows and dwell times

A transit agency asks where riders come from, where they go, and how long they wait. Counts can't say: a matrix that was fitted to them put 64% of trips on the wrong pair.

This entry is about the proxies, the operator's commands and the checker. [flows-privacy.md](flows-privacy.md) derives ε and δ, and [flow-answers.md](flow-answers.md) has the gateway and the acceptance table.

## The rule

- A *stay* is 15 minutes near one point, and a *trip* goes from one to the next within four hours. Each phone's newest fix is looked at once a minute.
- A *leg* is a trip between zones; or from its origin to the first and last flow place that it visits, and between those two; or a visit.
- Three tables count legs: zones by day, groups by hour and regions by hour. Each phone has a ration, each number a holdback, and the larger ones a median.

## The pieces

| Piece | Code | Tests |
|---|---|---|
| Zones, days, settings, blocks | `model.flows`, `CatalogPart.FLOWS`, `KeyScope.flows`, `FlowValidator`, `key create --flows` | `FlowModelTest`, `FlowBlockTest`, `FlowValidatorTest` |
| The zones' file, and a cell's zone | `ZoneFile`, `ZoneLocator` | `ZoneFileTest` |
| The release rule | `cloak.flows` | `RationTest`, `FlowCloakTest` |
| Stays, trips, visits, the log | `proxy.flows`, `phones.FlowSweep`; copied in `TableImage.flows` | `StayRuleTest`, `FlowSweepTest`, `SameBytesTest` |
| The closing | `FlowCloser`, `FlowCloaker`, `FlowTallier`, `FlowProtocol`, `FlowProgress` | `FlowClosingTest`, `FaultSimulationTest` |
| Storage | `BlockValidator`, `FlowSegment`, `BlockReader` | `FlowBlocksTest` |
| The commands | `FlowAdmin`, `ZoneCommands` | `FlowOperationsIT` |
| The fault run | `FlowReplay`, `FlowCheck`, `FlowTrafficCheck` | `PromisesIT`, and two bugs in `checker/planted` |

The tests were written after the code. Five faults were then planted, and each failed a test: a cheaper second leg, one draw for all halvings, a stay that does not move with its entry,
a second cloak after a lost decision, and a lost log that counts again.

It takes the catalog part `flows`, manifest tag 15, the format `THFB`, partitions 512 to 543, the noise stream `FLOWS`, and the proxies' messages 131 and 132. All need cluster version 7.

## The closing

An hour closes 20 minutes and a carry after its end, and a day with its last hour. No leg is logged after that, so every later table gives the same tally.

1. The leader's `FlowCloser` finds the first hour that is due. It deals the 16 parts out to the proxies (`flow-cloak`, 132).
2. Each `FlowCloaker` gets its part from one holder of each shard (`flow-legs`, 131), or else from the other. Logs are immutable, so no scan waits. A tally comes in pages of 256 KiB.
   If a shard is lacking, or a call takes 20 s, the attempt fails. Another follows the next epoch, with other cloakers, and the other holders first.
3. **The next epoch to be sealed carries the blocks**, if they are ready (`ReleaseBuilder`). Its manifest's `FlowProgress` says how far flows are decided, and each later manifest repeats that.
4. The ledger takes a release only if it follows the last one. So an hour is decided once, and only those bytes leave.
5. A gap in place of lost decisions gives up each hour that had closed (`EpochDraft.gapAfterLoss`). An hour that is undecided an hour after its close is a gap too.
6. Under the feed clock the epochs wait for three attempts, or a replay could pass that hour in a second. A block of over 131,072 rows doubles its k, so that no release outgrows the ledger.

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
| Excluded ground and leaving erase a stay only after 15 minutes, and only if that report stands at a sweep. | When they did so at once, one exclusion on a road cost all 100 trips that crossed it. No stay is ever on such ground. |
| Parts are dealt by pair, not by the origin's region. | A busy centre is spread over all of them. |

## Measured

Trips were found by the design's rule and by `StayRule`, in the same reports of 5,000 Halvern phones, on a new seed. That was one run of a scratch program, with no phone table, so no eviction or renewal.

| | The design's rule | `StayRule` | To reach |
|---|---|---|---|
| Rough GPS: found; false | 98.6%; 0.3% | 98.5%; 0.5% | 97%; 1% |
| Network events: found; over 5 km; false | 83.8%; 97.3%; 14.9% | 84.1%; 97.1%; 15.3% | 78%; 95%; 18% |

One shard of 200,000 made-up phones, 8% of them moving, was scanned with flows off and on in turn. It was one run of a scratch program on a busy Xeon, in thread CPU time.
The scan took 84 to 91 ns a report either way. Keeping the table took 0.1 ns with flows off, and **6 to 11 ns with them on**, against the design's 4. A logged leg costs about 4 µs of that.
By their layout, a phone takes 16 bytes and each leg 16. 

### On real processes

Three proxies took 4 million Halvern phones on the wall clock, in the morning rush, with 74 flow places. All shared three cores of a busy Xeon, and over half of the standbys rested.
async-profiler sampled the proxies, and flows' part is all samples under their classes, over the rest. It is one run, in windows of two minutes. Their share of garbage collection is not in it.

| | Flows add | Sweep | The standbys' writes | Legs | Visits and the rest |
|---|---|---|---|---|---|
| The first 15 minutes, when every phone has a pause | 4.2 to 4.9% | 2.7 to 3.0% | 0.7% | 0.3% | 0.6 to 0.9% |
| From then on | **3.8 and 4.1%** | 2.0% | 0.7% | 0.5% | 0.7% |

That is 34 ns a report on both holders together, of 900. At 1 million phones, before the sweep was sorted, flows added 2.6 to 3.3%. A larger load costs less for each report, so their share will be larger there; that is not measured.

A sweep takes 50 ns a phone and holder. Reading its 80 bytes at 10 GB/s would take 8, and the copies do take 13. The rest is arithmetic on a shared core: making each fix, and testing it against its stay.
Sorting out the phones at rest with no branch gains nothing while all have a pause, and took the sweep from about 65 ns to 50 afterwards. The next step is to journal the sweep, so that a resting standby does none.

Memory was read from `throng_flows_bytes` through a replayed day of 100,000 rough phones, with the same places. It goes by the layouts, and was not held against a heap dump.
It was 12 bytes a phone and holder at 09:00, 22 at 14:00, and 44 at midnight. With the 16 of the stay, that is **60 bytes**.

## The resting standby

| Option | |
|---|---|
| The tallier journals each changed stay and new leg | The standby would sweep nothing. It needs a second way into the log, which is where rations are kept. Not built. |
| **The standby writes its pending reports into its entries, and sweeps for itself** | It is one call, and both holders run the same code. It costs one look-up for each phone and minute. |

## Memory

Stays are in the tables' pages, which the proxies count already. The log, the open visits and the absent phones are on the heap, and share the visitors' quarter of it.
When that is full the sealer has all visitors forgotten, as before, and each shard whose flows take more than its visitors begins them afresh too. So at least half is freed, by no new term on the wire.

## The fault run

A wall clock needs 35 minutes for one trip and its release, so `chaos --flow-replay` replays scripted phones under the feed clock, in epochs of a minute.
The checker works their legs and rations out by itself. It runs with no holdback: a lost shard is 1 in 128 of a number, and would hide in the noise. `FaultSimulationTest` compares the noisy bytes.
`chaos --flows` is the usual run with flows on. It has no trip, but its phones are swept, and its holdback is raised.

## What is left

- Under the feed clock, a period closes only if the recording goes on for 21 minutes past its end, and a hole of over an hour there makes it a gap. A hole is a gap, and a gap has no blocks. Sealing an empty epoch instead would publish a count of 0.
- The catalog keeps every zoning, at up to 1 MB each, within its 4 MiB. They could go into sheets, as places do.
- [No bound allows for rationed legs](bug-est-84-no-bound-allows-for-the-ration.md). [Trails](flows-trails.md) have since replaced the open visits, and the rule for short memory.
- A day's tallies are on the heap for a minute, and no limit counts them. [They have since been made far smaller](bug-core-78-a-days-flow-tallies-fill-the-heap.md). The design reckons 2.4 million rows for 4 million phones.
- `SavedDataIT` has no fixture with flows. `FlowBlockTest` holds one block's bytes.

## Wrong guesses

- That a log is whole if it began 15 minutes before the period. An independent check fed one city from 14:00 and from 16:45: the hour at 17:00 had 8,506 trips and 4,990, and both were `complete`.
  A trip may take four hours, so it is now 4 h 15 min (`FlowPeriod.followedFromSlot`). Hours in which no shard counted were released as blank, and read as "too few trips"; they are now gaps.
- That a test could run two and a half hours on the simulated wall clock. It took over a minute, so `FlowStory` uses the feed clock, and makes a short day by changing the time zone. Reports in only 23 of its minutes then took a run from 6 s to about 1.
- That restarting every proxy loses every log. A shard that never had a phone is rebuilt from the recent decisions, log and all.
- That a phone which comes back to its stay has made a trip through the places on its way. The checker's first model said so, and the product was right.
