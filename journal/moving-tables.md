# Taking over, and moving back

## The problem

A site's return cost more than its loss ([core-84](bug-core-84-a-return-or-restart-sheds.md)), and on eight cores the standbys scanned just when cores were short.
We had blamed [the time of a takeover](a-hundred-million-phones.md#what-stands-in-the-way). So each proxy's debug log now says what it rests for, with how much room, and when each early scan ran.

**The room was seldom the limit.** With 24 million phones on six proxies it was about two to five times the need, yet in 7 of the 17 epochs after the ramp almost no standby rested.

| What the logs and the code showed | What it cost |
|---|---|
| One pause of 200 ms, just after a decision, made a standby give up all of a tallier's journals | Six epochs of second scans. The loss of a site fell within them. |
| A new standby scanned its copied table once, to learn that its journals are short | A scan that settles every phone, for two thirds of the shards, in the epoch after a loss |
| A standby's early scan could begin in the very moment of the close | 300 to 430 ms of the tally's cores |
| A lost tallier's shards were scanned at a standby's turns, and not in the last second | A loss up to 2 s before the close was as bad as one at it |
| A holder with a few more rows than the other became the tallier | A takeover with no fault, and six epochs of doubt |
| A proxy that returned tallied each table as soon as it had it, and cloaked a share | All of that work after the close, on cold code |
| Tables were copied through the close, on threads that come before the scans | Not timed apart |
| The proxy that had stood in scanned each shard once more after it was relieved | A takeover's work, for nothing |
| At 300 million phones on nine machines, a tally began only once its stray parcels had come | Up to 1.2 s of idle cores, after a site's loss |
| There, a tallier's journals came a page at a time | 4 s in a steady epoch. After a loss, the last tables were often made just over 5 s after the decision, which is when a standby gives up. |

## The design

| Part | Rule |
|---|---|
| The loss | A link that closes brings a heartbeat at once (`Gossip`). It used to wait for the next, up to 200 ms. |
| The takeover | A shard that this proxy would now tally gets a tallier's early scans, at once (`EarlyScans`). Its scan goes before the usual ones, on up to twice the threads, so that nine such shards on seven threads don't take two rounds (`Cores`). |
| Strays | A tally scans what it has while it fetches the rest (`Tallier`). |
| The close | No standby begins a scan near it. Phones with no row are settled as long before it as that last took, from 0.8 to 2 s. |
| Resting | A copied table rests from the moment that it arrives. A journal is given up if its link is busy, but only a second miss within six epochs ends the rest. After half a second, three come at once from a tallier. |
| Who tallies (`TallyPlan`) | A holder of the last decision, and one that is not warming up. A sixteenth of the rows makes no difference, since those are fetched sooner than a shard changes hands. |
| Copies (`CopyPace`) | Those that no epoch waits for stop from a second before the close until it is published, or for 4 s at most. While the proxy scans they go a part at a time, for a quarter of the time. Otherwise four go at once, if their parts are quick. |
| Relief | Once a decision names both of a shard's usual holders, no other proxy makes its table, unless it was itself late. They may then have been named without it. |

So a table moves back in three steps, and has two holders at each. It is copied, while the two that have it go on. Its new holder stands by for an epoch, which relieves the proxy that stood in. Then it tallies, with its early scans done.
No survivor holds more after a return than before it, but for the images that it lends.

**Cost.** After a loss, a busy proxy's tables have one holder for longer: up to about six times as long if it scans all the time. An idle one is quicker than before.

## On real processes

All are single runs on a busy Xeon, in seconds from an epoch's end until storage has its manifest. The builds also differ in their scans, cloaks and shedding, **so no change here was timed by itself.**

Six proxies in three sites shared six cores, with 24 million rough phones. One site was killed at a close, and started again 40 s later. Nothing was shed in either run once it was whole.

| | `2b1bc60b` | With the first of these changes |
|---|---|---|
| The loss, and the next epoch | 3.1, 3.0 | 2.6, 2.4 |
| The return's first three epochs | 3.6, **5.0**, 3.2 | 2.9, 2.7, 3.1 |

That build still doubted a tallier for one missed journal, and let a proxy tally while it warmed up.

`bench --rough --city country --storage 12 --server-cpus 0-5` killed the leader of five proxies as an epoch closed.

| | Before, with 30 million | With most of these, and 36 million |
|---|---|---|
| The epoch of the kill: tallied, and published | 3.7, 5.3 | 2.9, 4.3 |
| The next three, published | 4.0, 4.4, 3.0 | 3.3, 3.6, 2.6 |
| Resting, in those three | Under a tenth of the standbys' reports in the first, and then none | 104, 114 and 114 of the 128 shards |

Both were shedding about 5% at the kill. The second had also been three times as slow for half a minute of its warm-up, its loops too, and we did not find why.
Scanning beside the strays, journals side by side and the rule for short links came later.

With all of it, nine machines served 220 million phones, in one run. A site's loss took 3.3, 3.4 and **5.3 s, and then six epochs were shed, by up to 41%,** while tables were copied. The late epoch waited 1.9 s for its parcels. That was not traced.
The site's return shed nothing, and its worst epoch took 3.8 s.

## What stands in the way

In that last kill, the 3.3 s after the close went like this.

| Step | Seconds |
|---|---|
| The dead process's links close. The kernel first frees its memory, most likely. | 0.25 |
| A stand-in has the inventories | 0.15 |
| The survivors' own tallies, and the takeover | 1.45 |
| The cloak and the judge | 0.75 |
| The decision, and publishing with a dead storage server | 0.65 |

A tally alone took 0.75 s, so a takeover of about 1.1 million reports on each survivor took 0.7. `Takeovers` had reckoned 1.15 s for both, so **it is not too cautious.**
By that measure, these six cores can tally and take over about 40 million phones in the 2 s that there are. Past that, more and more standbys must scan, which is when the cores run out.
So 100 million on eight cores needs both at about half their cost. Half of a takeover is the scan of its rows, a fifth the new sums, and a tenth the waking (`ScanBenchmark`, by its profile).

On separate machines, six proxies with 300 million phones must each send 103 MB a second of rows. The hosts carried 85 to 190.

## Options that were not built

| Option | Why |
|---|---|
| Send a returning proxy no reports until it has a table | Feeds would have to know the holders. The survivors carry no more than in the outage as it is. |
| Deal each site's standbys out more evenly: a lost site of nine leaves one proxy 9 shards, where the mean is 7.1 | Releases would disagree about the holders, so an upgrade would move a third of the tables. |
| Have the tallier send its sums ahead, so that a standby need only scan the last rows | Those rows need the entries, which are the cost. |
| Tally at the close, without waiting for a sealer | It would gain 0.4 s when the leader dies, but a stray parcel or a lower share would then cost a whole scan. |
| Hold all scans from the decision until it is published | About 0.15 s on shared cores, going by light epochs, and nothing on separate machines. |
| Shorter images, without the three longs of a phone that no place watches | 37% of a copy's bytes, by count. It changes what is sent, and copies no longer hold an epoch up. |

## How it was checked

`ReturningSiteTest` counts second scans after a loss and calls for tables near a close, follows each shard's holders, and loses another site while tables move. `EarlyTakeoverTest` loses a tallier 0.9 s before the close, and failed before.
On `2b1bc60b`, the survivors of a loss scanned 174 shards as standbys, where the test allows 31. `FaultSimulationTest` passed 40 seeds of each case with every standby resting.

The first rule of relief left out the proxy that was late. One pause of 1.6 s during a return then had the next epoch wait for 20 tables, and a report took 19.6 s. It is now a case of `ReturningSiteTest`.

For a while a journal waited up to a second for a busy link, so that a pause would cost no scan. The runs above with the later changes had that wait. On a thin link the queue clears now and then, and journals filled each gap that parcels needed.
`SlowNodeTest.norDoThoseOfRestingStandbys` showed it, with the leader's links at 60% of the load. Over 60 seeds of that case:

| A journal that finds its link busy | Seeds over the test's 14 s | Over 15 s | Slowest, in seconds |
|---|---|---|---|
| Is given up, and ends the rest (`41d27584`) | 3 | 0 | 14.3 |
| Waits up to a second each time | 6 | 2 | 15.6 |
| Waits only within a second of the first such look | 3 | 0 | 14.6 |
| **Is given up, and a second miss ends the rest** | 2 | 0 | 14.1 |

So the wait is gone. A pause can again cost a standby one epoch's scans, but not six. That cost was not timed.

Moving tables by and by uncovered a wrong forecast: a proxy that handed its smallest tables back first took the rest for growth, and shed for good. `OutOfRoomTest` showed it.
