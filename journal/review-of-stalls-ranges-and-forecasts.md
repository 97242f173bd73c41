# A review of stalls, ranges and forecasts

A model that didn't write them reviewed three changes for 0.7.0: [no failure feeds itself](no-failure-feeds-itself.md), [estimator 3](estimator-3.md), and [forecasts from tiles](timetables-from-tiles.md) with [the gateway's refusals](gateway-overload.md).

It found no way in which they lose data. One wrong verdict, feed-57, is older than they are. Three tests are less strict than they should be.
**Most of this is from reading:** the machine was too busy for the runs on slow disks and the flood.

## Can the change to stalls lose data?

These verdicts are from reading. None found a loss or a wrong answer.

| Worry | Verdict |
|---|---|
| A shared write after a failed sync | A failed write is never shared, and a block is listed only once it is synced. What a restarted server reads back is written again. |
| Across a fork | A record is shared only if its content and signature are equal. Sealing, giving up or deleting a span's log forgets the last write, and `ManifestChain` writes again if its history moved meanwhile. |
| In a deleted folder | Until the scrubber has looked, a retry is confirmed from memory, where 0.6.0 wrote it again. That equals losing the disk just after the first write, which is within the budget. Any new record is really written. |
| Large calls out of order | A feed's progress has a revision, and the newest wins. No caller that was read relies on the order of two calls. |
| A message that changes after hand-over | The large messages that were traced are copies, or immutable: inventories, tallies, pulls, tables, progress and opt-out pages. Only a comment guards this, so a later live view would race unseen. |
| One publisher, partly cut off | A claim needs prompt pings from a majority and at least three servers, and lapses 400 ms after its heartbeat. The leader ignores claims, and all send the same bytes. So a wrong claim costs only time. |
| A busy leader that stays | It costs only time, and a leader that is gone has no excuse. But the excuse takes each tick's work for one task. A loop that is half busy with tiny tasks delays nobody, yet excuses 100 ms of a slow link. That is not tested. |

## A failed run on starved cores

`PromisesIT.otherHistories…` once lost reports and gave wrong verdicts while storage servers were removed. That build also had the branch `complete`. Its record shows that publishing was not the cause.

- For 8.4 s the whole machine stood nearly still. The gateway's answers went from about 3 ms to between 100 and 1,650, and the proxies' reads of storage's clocks thinned out.
- No proxy sent storage a release in that time. The stand-ins had their first one ready only at its end.
- Five epochs were then published within 4 s, by one proxy.

The wrong verdicts were `future`, for punctual reports. That is feed-57: a feed that has stalled believes the first time that it hears, however long that was held up.
In virtual time, a feed was paused for 2.5 s behind a link of 2.4 s each way. With epochs of 2 s, 8 of 600 punctual reports were `future`, in two runs of five. **Release 0.6.0 gave the same,** and neither gave any without the pause.
An answer that waited through the stall is already dropped, so this one is to a call that began afterwards. By reading, the leeway of [feed-32](bug-feed-32-punctual-reports-called-future.md) is missing from `Sender.dispatch` and `FeedSession.early`, and is too small for a watch that asks for an answer at once.

A starved run of `FreshnessIT` suggests that it reaches epochs of 10 s too. Reports that were sent 2 s after their time counted in the epoch before, which a feed does only if it takes them for over 2 s early. The simulation did not show that.
The same run counted two epochs late, at 15.1 and 16.4 s, before its first fault and while the machine had no cores to spare. That was not traced further.

## Changed tests

| Test | Verdict |
|---|---|
| `SlowStorageTest` | **Its first measure was wrong, but the new one is not as strict.** P2 times counts, and no promise times a verdict, so the 16.1 s that its author saw after a kill breaks none by itself. But the test now stops its clock at storage's majority, before any gateway. It bounds no verdict, and counts no publishers after a kill. In five kills with five or six proxies, the epoch was stored within 14.5 s, by up to three publishers, and the strict audit passed. One verdict took 15.5 s, for an epoch that was stored in 12.3. So the manual's "up to 15 s" for verdicts was wrong, and is corrected. The test should bound both numbers, and have a case of 15 proxies. |
| `RandomStallsTest` | **Loosened with no need.** Its audit allows carried phones to be forgotten, as is right beyond the budget. But all ten of its seeds pass the strict audit too, so it should use that. A further seed whose stall really loses tables may have the loose one. |
| `record.py`'s JSON feed | **Right, and it covers less.** It does what the manual now says, and no check changed. But no run has a client without the header any more. A timeout also excuses its reports as perhaps sent twice, and comes sooner. Proxies of 0.6.0 ignore the header, so a run that upgrades from them needs `--json-timeout 120`. |
| `QuietSquaresTest` | **Not as strict.** Its twins do store the same bytes, so no gateway can tell them apart. But the proxies get different input, so this is a price of the cloak, and `docs/limits.md` lists it among those of the same input. The twins show that one lone tile needs a wide range, and nothing of the median square's. The old test bounded that width, and now only busy squares have a bound, while quiet ones grew by up to a fifth. It needs a bound at today's widths. |
| `DoubtedAnswersTest` | **As strict.** The value changed on purpose, and two exact numbers replace one equality. |
| `FirstForecastTest` | **As strict for its purpose.** A ratio to the second area says nothing once that is ten times quicker. 600 ms is 1.5 times what the second took before, by the journal, and no call for an earlier day is a new demand. |
| `LearnedForecastTest` | **Stricter:** no earlier hour is read, where nine were. |
| `UnforeseenCrowdTest` | **A true limit, but a narrow one.** The input is the same until the crowd is there. But that crowd comes from nowhere. One that walks or rides in is in the input beforehand, so the twins don't show that all of an undeclared match's misses are forced. |

## On real processes

The town of masts was fed again with a new seed, and with masts up to 250 m off their grid. Of 80 circles each of radius 500, 1,000 and 1,500 m, 99, 100 and 100% of the ranges held.
The values' median errors were 30, 15 and 6%, where spreading alone gives 19, 10 and 4%.

## Not read or run

- The forecasts' arithmetic, and the code of estimator 3. Their journal files and changed tests were read.
- Slow disks, with 15 proxies or with a folder emptied during a stall. Both runs were stopped before their fault, at a load average of 208. CAMARA's forecast of a station ran out of time.
- A flooded gateway, and a timetable's forecast.
- The studies, the benchmark, `record.py`, `collapse.py`, and a full gateway's watches.
- A partial cut or a busy leader on real processes, a failed sync, a fork, and mixed releases.
- `FirstForecastTest` on the old code.
