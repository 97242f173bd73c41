# A review of the resting standby

A model that did not write [the resting standby](resting-standby.md) read it against [the promises](../docs/promises.md), and then tried to break it.
**It found no lost report, no phone counted twice, no changed answer and no late count.** It could not test a takeover that uses all of its 2 s.

## By reading

| Question | Finding |
|---|---|
| Can a takeover lose a report? | The standby keeps the parcels and the last table until it has followed or scanned. A journal that does not fit fails the table, which is then copied. |
| Can two orders of live rows be mixed? | A holder clears its order whenever it keeps a table without a journal, and the standby writes all out when the tallier's is the shorter. |
| Does a phone's data reach a disk? | Journals stay in the pool and on the links between proxies. The one new log line names a shard and an epoch. |
| Does anything grow without bound? | A phone has one pending report, a standby two agreements, and a journal one epoch. |
| Is it safe beside 0.6.0? | An old tallier refuses the agreement, and the standby scans. |

## The tests

- `StarvedStandbysTest` is as strict as before. `ScarceCoresTest` keeps its limits, and is charged for journals and takeovers.
- **`RandomStallsTest` had become weaker.** Its standbys rest too, but journals were free and a takeover cost one scan. It is now charged as `ScanCosts` says.
- A takeover was reckoned at 1.5 scans, the low end of the measured 1.4 to 1.9. It is now 1.9.
- No test of real processes reaches 100,000 reports a proxy, so only simulations rest in CI. None has a journal of two pages.
- `LostJournalsTest` is new. It strikes a tallier, a standby or a site as a journal is asked for. It fails if a standby wakes without writing its reports, and passed once with pages of 16 longs.

Its first form failed, and the fault was its own. A new source settles an epoch or two later by the seed, which changes the places' block with scanning standbys too.

With `-Dresting=true`, `SlowNodeTest` passed all of its 50 cases, with thin links among them.

## On real processes

Each run had 200,000 phones on three proxies, which shared five or six cores with the checker. All but seed 9104 reckoned a takeover at 1.5.

| Seed | Faults | Epoch, s | Slowest count, s | The checker |
|---|---|---|---|---|
| 9101 | The leader killed or paused, three times | 5 | 7.0 | Passed |
| 9102 | An upgrade from 0.6.0, a kill, two pauses, and one proxy back to 0.6.0 | 4 | 5.8 | That of 0.6.0 missed only `complete: true`, as the changelog foretells |
| 9103 | Each proxy in turn killed or paused 4 to 20 ms after the ledger wrote a decision, seven times. Journals were missed in all seven. | 4 | 6.3 | Passed |
| 9104 | Eight faults in quick succession, two sixfold leaps, and exclusions | 5 | 7.5 | Passed |
| 9105 | A slow proxy, slow links, a paused site and a leap, under a carry of 40 s | 4 | 6.6 | Failed: see below |

Seed 9105 had `coverage: null` for an even loss in its last epoch, which was still shed. The build without resting fails in the same way, in its last two. The cause was not traced.

```sh
./throng chaos --seed 9105 --phones 200000 --epoch 4s --duration 130s --carry 40s --scenario rush \
  --faults site,kills-in-turn,overload,quick-succession,slow,slow-link
```

In the upgrade, `complete` was `false` for ten epochs while two of the three proxies were new. The changelog says `null`.

**The 2 s for a takeover never ran short here.** At 400 ns a report, that takes five million resting phones of one site for each scanning thread. A lost site at that load has not been timed.

## Also read

The one loop for an entry and the warm-up showed no fault. Nor did [refill and restore](refill-and-restore.md) lose data or give a wrong answer. Two lesser faults were found there, and not run:

- A restore notes at its start which hours have expired, but a cluster that starts meanwhile expires a minute more with each epoch. If that passes two hours of the backup, storage refuses the older one's manifests, and `restore` says that it is not complete. Running it again should end it.
- `gap end-restore` stops at the first server that is down.
