# A standby that follows its tallier, which lost

**It was built, gave the same bytes, and was taken out again.** By itself it costs under half of a standby's scan. On real processes near their limit it served fewer phones in three pairs of runs out of three,
and twice missed the 15 s. Commit `6c52b7e9` has its code and tests. `FollowingStandby` in `rivals` is the same idea, without the wire.

## The problem

Both holders of a shard scan it in full, and the second scan is two fifths of [the tables' CPU](tables-in-place.md#the-standby).

## The design

After a decision, the tallier wrote a *journal* for each shard: a byte a row, with its verdict and whether it was plain; the other settled entries; and the changes of visitors. That is 9.5 bytes a report.
The standby wrote it into its own table, with no undo log, cells, alarms or places. That was only another way to make the same table, so the standby could scan instead in any epoch, and needed nothing from a dead tallier. It scanned:

- while the tallier was down;
- for three epochs after a hedge, or a missed journal. One was missed if a page took 600 ms, all took 2.5 s, or it was larger than its parcels;
- whatever was past a tenth of its pace for one site's talliers, so that a takeover would add about a second.

## The options

`./study ScanBenchmark country 200000000 1 16 gps tallier standby journal followers` on that commit, three runs, in ns a report. The tallier took 233 to 240. Sending is taken as 1 ns a byte.

| Standby | With writing and sending the journal | A hedge, after the close |
|---|---|---|
| **Scans** | 184 to 218 | 41 to 54, and new sums |
| Follows, as above | 85 to 95 | 388 to 465; 302 in one run that let it take plain reports |
| Follows, and finds cells and alarms | 113 to 126 | A whole scan |
| Keeps five epochs' parcels | 23 to 28 | 478 to 515, and a whole scan |

The last was not run on real processes. Its hedge is twice as dear, and it can't go back to scanning without that replay.
Sending whole tables now and then, and replaying scans from there, was only reckoned: 64 bytes a phone is nearly three times what the links carry now.

## On real processes

`bench --rough --city country --phones 40000000 --storage 12 --processes 8 --server-cpus 0-7 --warmup 80s --duration 40s`, with the leader killed as an epoch closed.
The same code ran in turn with and without journals. Both sides made early scans every second, not every two; that change was not timed by itself, and was not kept.

| Each run | Scans | Follows |
|---|---|---|
| Share of reports served | 1.00, 0.88, 1.00 | 0.88, 0.81, 0.75 |
| The proxies' ns for a report offered | 1,193, 1,453, 1,075 | 1,159, 1,582, 1,416 |
| The slowest report until countable, s | 13.7, 14.6, 13.2 | 13.7, **16.6, 15.6** |
| From the end of the kill's epoch until countable, s | 4.0, 5.3, 3.6 | 4.2, 7.3, 4.5 |
| Seconds that the machine waited for its host | 1.8, 1.4, 2.2 | 0.6, 5.4, 9.4 |

No checked answer was wrong. The two late runs also had the most contended host, so the size of the loss is unsure. But the first had the least, and gained nothing.

The counts of journals show that it seldom followed when that mattered. In the measured epochs, 0 to 75 of the 128 shards did.

- **When the admitted share leapt, every journal was missed.** Most likely they were too large, since a new phone is no plain report; the counts don't tell that from late ones. The standby had then done no early work,
  so it scanned everything after the decision, beside the next epoch's early scans, and went on scanning for three epochs.
- **The pace then stayed at 11 to 14 million reports,** where two scanning runs reached 21 and 22 million before the kill. The pace times the standby's work too, waiting for journals included.
- **A low pace limits following,** which in the first run stopped at 75 shards.

## What we guessed wrong

That falling back costs nothing. It needs no state and is always right, but it comes in just the epochs that are dearest, and the pace goes by those.
The gain is also smaller than it seemed: about 110 ns in the benchmark, where real proxies take over 1,000 in all.

A steady load well under the limit was not timed against scanning, nor a longer warm-up, and either may show the gain. Another try should scan early whenever the share rises or many phones are new,
keep waiting out of the pace, and count late journals apart from large ones.

## How it was checked

`SameBytesTest` had a third holder that followed and took over. That caught one bug: an epoch that forgets visitors did not do so on the follower. `FaultSimulationTest` passed with 2.3 million journals fetched and 35,000 missed,
and one `chaos` run with 2,374. `TallierLossTest` was written for it, and stays.
