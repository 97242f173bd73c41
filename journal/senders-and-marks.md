# What a feed says of its rows: senders, marks and stretches

**The problem.** Up to 0.6.0, a parcel named only its run, and the tables kept only a phone's source. A feed told of the reports that it could not send by two lists of tiles in each account:
where the refused rows were, and where the phones were whose last report was refused. That had two faults.

- The judge had to guess from totals which phones were whose, and which of them were out.
- The lists grew with lateness and with the map, and went to every proxy each second. With 15 proxies, 30 feeds and 480,000 phones, half of whose rows were late for 60 s,
  a feed's `Progress` went from 0.9 kB to 1.1 MB, and a proxy's `Inventory` from 30 kB to 33 MB. Publishing stopped, and did not resume.

**The choice.** Each row names its sender. A report that can't be sent goes as a *mark*, the way that reports go: by shard, in bounded batches, under back-pressure, and shed by phone. An account is a few numbers and at most nine spans of time.

## Where the sender goes

These were weighed on paper. Only the last was built.

| Option | Why it lost, or won |
|---|---|
| A parcel for each part | A member with 64 partitions would make 64 times as many parcels, and a parcel is what gets copied and compared. |
| Four more bytes in each row | A sixth more traffic and memory, and rows would no longer be three longs. |
| A sender's id in the parcel, worked out by the feed | Whoever writes a feed would need our hash, and could name another source's sender by mistake. |
| **The log in the parcel, and the part in the row's time** | Five bytes a parcel, and none a row. The proxy works out the id. A row of part 0 keeps its bytes. |

The time has 22 bits, and the part 10. That was nearly not enough: an hour's carry and two epochs of five minutes take 4,200,000 ms, and 22 bits hold 4,194,304.
So a report in the last 5.7 s of such an epoch is not also counted in the epoch before. It would have to come five minutes early.

No bit was left for a row's kind, so a parcel has one kind. That turned out simpler: a parcel of marks has no verdicts, and is finished at its receipt.
If it is lost after all, the feed's `due` rows show that.

## Bounds

| What | Bound |
|---|---|
| Marks | One a phone an epoch, from each feed. A feed remembers as many phones as fit a sixteenth of its heap. |
| Nameless rows | 65,536 an epoch. The account counts the rest, which then have no place. |
| A run's accounts | Those of two minutes, or 12 epochs. It was 128 epochs, though proxies give up on one after 90 s. |
| What a sealer is told | Only the accounts up to the epoch that it seals, and one later one for each run. |
| `Progress` calls to one proxy | One renewal, and three in all. It was one more each second, answered or not. |
| Marks of refused JSON | 80,000 reports at once in each proxy, with 1,000 more counted for each request |

`FeedMessagesTest` counts the bytes. With 114,000 late rows from 2,000 phones all over a map of 2° by 2°, it sends 6,000 marks in three epochs, and no `Progress` is over 1,200 bytes.

**The cost.** A late row used to cost the proxies nothing. Now a backlog of N phones costs as much as one report from each in every epoch, and may make a full cluster shed.

## Which rows are marked

- **Late, future and fixless rows** are. So are those of a parcel that missed its epoch before the feed had declared it due.
- **Invalid rows are not, even if they have a phone.** If a column has slipped, every row may have the same false phone. One mark would then stand for thousands, and the feed would go on vouching. They are nameless.
- **Phones that have opted out,** and rows from outside or from excluded ground, are not.
- A row that should be marked but can't be, since the feed knows no epoch yet, is nameless.

## Stretches

They follow the newest time so far, in the order of arrival, and not the set of all times. Say that rows take 1 to 7 s to come, and 3 s of arrivals are lost.
Slower and quicker rows then cover every moment, so the set has no hole. The newest time jumps by 3 s.

## Mixed releases

A feed labels its parcels once a proxy says that the cluster has version 7. A parcel's bytes are fixed at its first send, so that its copies agree.

The plan was to drop `times`, `holeMillis` and `silenceMillis` too. But feeds are upgraded first, and a sealer of 0.6.0 finds pauses only by those three. They stay, at about 80 bytes an account.
That sealer gets no tiles, so it can't place refused rows.

## On real processes

One run each, on three shared cores, before the judge had its last changes. Two towns had 3,000 phones each, one by a live CSV and one by JSON, with epochs of 2 s and a carry of 12 s.
A count was *short* if it was under 90% of the town's highest. No short count read `true` in any run.

| Fault, for 26 s | Least count | Its `coverage` | The other town |
|---|---|---|---|
| 30% of phones late, future or with no fix, by CSV | 69 to 70% | 0.70 to 0.71 | `true` |
| 30% late, or refused with 400, by JSON | 70% | 0.71 | `true` |
| 30% refused with 400, and sent again | 99%, and `true` throughout | 1 | `true` |
| 30% with no phone, by CSV, which gives them no place | 70% | `null` | `false` |
| All rows lost for 10 s | 49% | 0.49 | `true` |
| The feed killed for 34 s | 0 | 0 | `true` |
| A deploy | 99%, and `true` throughout | 1 | `true` |
| A feed of 0.6.0, healthy and then with 30% late | 69% | `null` | `null` |

After that last fault, and a deploy back to the new feed, both towns were mostly `false` for 80 s. The cause was not sought.

A new feed on a cluster of 0.6.0 was `true` when healthy and through a deploy. Late, future, fixless and lost rows and a kill all read `false`, with the right `coverage`.

`broker/run faults`, with 30,000 phones, passed six of its faults: a killed member, a rolling deploy, a restarted broker, a stalled producer, lost records and added partitions. The other ten were not run.
