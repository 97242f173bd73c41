# cover-136 and cover-137: a stalled partition passed for replaced

**Found by** a tester, which is a model, with a real broker and 0.7.0. An open transaction stalled one partition.

**How it showed.**

- cover-136: records were keyed by cell. A station read about 1,960 of 8,300, `true`.
- cover-137: records were keyed by an event's id, in 20 partitions. The total was 3% short, `true`.

Keyed by phone, both read `false`.

**Cause.** With such keys a phone comes through many partitions. The stalled one's phones went to the others, which passed for a handover, as in [cover-135](bug-cover-135-phones-that-walk-out-pass-for-a-handover.md). Its member said all along that records were waiting. `StatedParts` listened to that only once the sender was forgotten, a carry later.

**Fix.** Nobody else can read a partition's records. So a part that some run still states, and that is unread or has records waiting, is replaced only by a sender of the same part (`Vacancy`). Once it is silent and most of its phones have left, it may hold any phone's reports, and its source is `silent` in all its area. That ends as soon as it has caught up. The same holds for a dead run with `--part`.

A partition that is only empty is replaced as before. If it stalls after that, `StatedParts` now misses it after `max-delay`, without waiting until it is forgotten.

**Weighed, and not built.** Letting partitions with scattered keys vouch only together, as those with no keys do. That would give a `coverage` for event keys, but nothing for a station whose phones still stand elsewhere. It would also need a guess at what the keys are.

**Test.** `WalkersTest.aStalledPartitionIsMissedThoughItsPhonesComeThroughOthers` failed for both kinds of key before the fix. Beside it are a rebalance and an empty partition, which stay `true`.

**Cost.** Such a stall has no `coverage`. It can read `true` until `max-delay` has passed, as any silent sender's ground can.

**Not covered.** By reading: when such a partition *loses* records and goes on, the others still vouch for phones whose reports it lost.
