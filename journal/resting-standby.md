# A standby that rests

## The problem

Both holders of a shard scan it, and the second scan takes 185 ns a report beside the first's 230. [A standby that wrote every row from a journal](following-standby.md) saved half of that, and lost on real processes.
But nearly every row is replaced within an epoch or two, and a standby's table is read only if it takes over. **So a resting standby looks up no phone for a plain row, and both sides together take 65 ns, not 185.**

## The design

| Part | |
|---|---|
| The agreement (`RestingShards`) | After each decision, a standby tells each tallier for which shards it will rest. If that call fails, it scans. Release 0.6.0 refuses it, so mixed releases need no other rule. |
| The journal (`JournalWriter`) | After the next decision, the tallier writes a bit for each row that is still its phone's last report, the entries that changed in any other way, the verdicts and the visitors' changes. That is 6.5 bytes a report. |
| The standby (`PendingReports`) | It writes those entries, and copies the live rows to a list. Each later journal strikes some out. |
| A takeover | It writes the list into its entries, and scans. As with a copied table, every phone is settled, so no key or alarm needs keeping up. |
| No journal | It still has the parcels and the last table, so it scans. It waits for half an epoch, or until the tallier is down or it is asked to tally. |

No choice changes a result, and no promise rests on the tallier's journal.

## When it rests

There is no option. A shard rests if all of these hold.

| Rule | Why |
|---|---|
| Its last journal was, or would have been, no longer than its rows | A network's events are seldom plain, and nor are a leap's new phones. |
| The proxy could take over all that it rests for in one site, within the 2 s that a tally has (`Takeovers`) | A takeover takes 330 to 440 ns a report, all after the close. It goes by its own scans' time, and scans for the shards that don't fit. |
| Its tallier was not hedged in the last six epochs, and did not miss its journals twice in six | Only a standby that has scanned ahead makes a quick hedge. |
| Calls don't queue on the link to its tallier | Parcels need that link more. It gives up a journal once they have for a second. A tallier whose links are short writes none for other hosts. |
| Its rows have not grown by half within the epoch, and its tallier is up | It then begins early scans at once. |
| The proxy has 100,000 reports an epoch, under the wall clock | Fewer save less than the calls cost. |

[A later entry](moving-tables.md) has why standbys seldom rested on busy cores, and what a takeover and a return do.
A proxy's shards have their standbys all over the other sites, so a takeover is spread over every survivor. Proxies on one host share its cores, so the loss of some is reckoned to free some.
The pace counts the journals' work, leaves out the wait for them, and keeps time in reserve to scan one site's resting shards for good.

A pending report takes 32 bytes, and the undo log and links that it saves take 48. So resting needs no memory that scanning did not: a standby had 102 bytes a phone, for 119. A takeover frees the list before it scans.
The tallier keeps 4 bytes for each live row, and a journal until it is fetched.

## The options

`./study ScanBenchmark country 100000000 3 16 gps tallier standby resting`, in ns a report. It is one run, on a busy Xeon. The prototype's figures are from a study on release 0.6.0.

| Standby | The tallier's part | Its own | A takeover | Kept |
|---|---|---|---|---|
| Scans | | 185 | 49, and new sums | Where a rule above says so |
| Writes every row | 85 to 95 in all | | 388 to 465 | No |
| The prototype: keeps three epochs' parcels, with their bits, and journals alarms | 15 | 14 to 17 | 250 to 300 | No |
| **Copies the live rows** | 32, with the verdicts' 5 | 35 | 330 to 440 | Yes |

The prototype is quicker, though it was timed on a quieter machine. It lost for these reasons, found by reading it:

- It held 72 bytes a phone of parcels, which no limit counted.
- Entries have a flag for phones that were once shed, which follows a guess of each holder's own. It took the tallier's guess for entries that were made under the standby's.
- An entry's age is 8 bits. A standby that went from one tallier to another could pass that. It now restates all entries every 64 to 127 epochs.
- It shed by a pace that knew nothing of takeovers.

**Shedding for the takeover's sake** was reckoned, and not built. A proxy that rests for everything, and takes only what it could take over in 2 s, serves about half as many phones as one that scans.
So resting saves CPU below the limit, and raises the limit only a little.

## On real processes

`bench --rough --city country --phones 40000000 --storage 12 --processes 8 --server-cpus 0-7 --warmup 130s --duration 50s` ran in turn with release 0.6.0 on an AMD EPYC.
The new build also had [the quicker scan](one-loop-for-an-entry.md) and [the warm-up](warming-up.md), and reckoned a takeover at 1.5 scans, where it now takes 1.9. Resting was not timed apart, nor were the shards counted that rested.

| The leader is killed, killed, paused | 0.6.0 | Now | The aim, at 100 million |
|---|---|---|---|
| The proxies' ns a report | *, 890, 1,138 | 878, 724, 741 | 360 |
| Million phones a core | *, 10.2, 7.3 | 10.1, 11.9, 11.8 | 25 |
| The slowest report to be countable, s | 20.3, 12.6, 14.7 | 13.9, 13.3, 12.7 | 14 |
| The fault's epoch until countable, s | 5.2, 3.3, 5.4 | 2.9, 4.0, 3.3 | |
| The first epoch served in full | *, 10, 10 | 9, 8, 9 | 2 |
| The slowest verdict of the cold start, s | 52, 30, 25 | 24, 21, 20 | |
| Resident bytes a phone | *, 521, 578 | 583, 528, 594 | 500 |
| Count p99, ms | *, 21, 117 | 27, 16, 16 | 20 |

\* The machine waited for its host for a third of that run, and it still shed three quarters at the end.

No checked answer was wrong. The median is a sixth lower, but within the old runs' range. The measured 50 s include the fault, after which two fifths of the tables are copied and new standbys scan.

### Its own gain

One build ran in turn with and without resting: `bench --rough --city country --phones 16000000 --fault none`, on five cores of a busy Xeon.

| Three runs | Scanning | Resting |
|---|---|---|
| The proxies' ns a report | 1,036, 1,033, 989 | 953, 916, 901 |
| Resident bytes a phone | 633, 620, 625 | 645, 623, 621 |

So it saves about 95 ns a report. A tallier writes no journal that turns out over six longs a row, as when a large source stops.

## What we guessed wrong

That the takeover was a detail. It sets the whole design: the promise of 15 s leaves time for the work after one close, and not for a whole epoch's.

That a quarter more traffic harms nothing. With resting standbys, `SlowNodeTest` had verdicts of 15.4 and 17.0 s on links that only just carried their parcels. Hence the rule about queues.

## Flows

A resting standby lacks the newest fixes. So once a minute it writes its pending reports into its entries, and [sweeps for itself](flows.md#the-resting-standby).

## How it was checked

`SameBytesTest` has a third holder that follows either of the others, takes over, lends its table and is copied. `TallierLossTest` demands the same blocks as from scanning standbys.
Two of four planted bugs passed 24 of its seeds, so `PendingReportsTest` compares the times of young and old entries too.
A twentieth of `FaultSimulationTest`'s seeds rest, and `-Dresting=true` makes any simulated cluster do so. `ScarceCoresTest` charges journals and takeovers as `ScanCosts` says.
`StarvedRestingStandbysTest` charges takeovers, and asserts that standbys rested. No test in CI rests on real threads. `LostJournalsTest` has a journal of two pages.

## A second look at the starved twin

Once `StarvedRestingStandbysTest` really rested, one case stalled, and its model was changed: a scan of one shard is charged its phones' part of the 45 s, and no longer all of it.
A model that did not write the change read it. The charge goes by the phones that the shards count, a woken shard's at a takeover's cost, so a standby's whole third still takes 45 s. The scanning test's charge is unchanged.

`chaos --full-size --flows --seed 31101` passed at `167f310d4`, in one run on 20 cores. Standbys followed 709 journals and woke 85 times, and the slowest report was countable in 12.7 s.
