# Taking over, and moving back

## The problem

A site's return cost more than its loss ([core-84](bug-core-84-a-return-or-restart-sheds.md)), and on eight cores the standbys scanned just when cores were short.
We had blamed [the time of a takeover](a-hundred-million-phones.md#what-stands-in-the-way). So each proxy's debug log now says what it rests for, with how much room, and when each early scan ran.

**The room was seldom the limit.** With 24 million phones on six proxies it was two to five times the need, yet in 7 of the 17 epochs after the ramp almost no standby rested.

| What the logs and the code showed | What it cost |
|---|---|
| One pause of 200 ms, just after a decision, made a standby give up all of a tallier's journals | Six epochs of second scans. The loss of a site fell within them. |
| A new standby scanned its copied table once, to learn that its journals are short | A scan that settles every phone, for two thirds of the shards, in the epoch after a loss |
| A standby's early scan could begin in the very moment of the close | 300 to 430 ms of the tally's cores |
| A lost tallier's shards were scanned at a standby's turns, and not in the last second | A loss up to 2 s before the close was as bad as one at it |
| A holder with a few more rows than the other became the tallier | A takeover with no fault, and six epochs of doubt |
| A proxy that returned tallied each table as soon as it had it, and cloaked a share | All of that work after the close, on cold code |
| Tables were copied through the close, on threads that come before the scans | |
| The proxy that had stood in scanned each shard once more after it was relieved | A takeover's work, for nothing |

## The design

| Part | Rule |
|---|---|
| The loss | A link that closes brings a heartbeat at once (`Gossip`). It used to wait for the next, up to 200 ms. |
| The takeover | A shard that this proxy would now tally gets a tallier's early scans, at once (`EarlyScans`). Its scan goes before the usual ones, on up to twice the threads, so that nine such shards on seven threads don't take two rounds (`Cores`). |
| The close | No standby begins a scan near it. Phones with no row are settled as long before it as that last took, from 0.8 to 2 s. |
| Resting | A copied table rests from the moment that it arrives. A journal waits a second for a busy link, and only a second miss within six epochs ends the rest. |
| Who tallies (`TallyPlan`) | A holder of the last decision, and one that is not warming up. A sixteenth of the rows makes no difference, since those are fetched sooner than a shard changes hands. |
| Copies (`CopyPace`) | Those that no epoch waits for stop from a second before the close until it is published, or for 4 s at most. While the proxy scans they go a part at a time, for a quarter of the time. Otherwise four go at once. |
| Relief | Once a decision names both of a shard's usual holders, no other proxy makes its table. |

So a table moves back in three steps, and has two holders at each. It is copied, while the two that have it go on. Its new holder stands by for an epoch, which relieves the proxy that stood in. Then it tallies, with its early scans done.
No survivor holds more after a return than before it, but for the images that it lends.

**Cost.** After a loss, a busy proxy's tables have one holder for longer: up to about six times as long if it scans all the time. An idle one is quicker than before.

## Options that were not built

| Option | Why |
|---|---|
| Send a returning proxy no reports until it has a table | Feeds would have to know the holders. The survivors carry no more than in the outage as it is. |
| Deal each site's standbys out more evenly: a lost site of nine leaves one proxy 9 shards, where the mean is 7.1 | Releases would disagree about the holders, so an upgrade would move a third of the tables. |
| Have the tallier send its sums ahead, so that a standby need only scan the last rows | Those rows need the entries, which are the cost. |
| Shorter images, without the three longs of a phone that no place watches | 37% of a copy's bytes, by count. It changes what is sent, and copies no longer hold an epoch up. |

## How it was checked

`ReturningSiteTest` counts second scans after a loss and calls for tables near a close, follows each shard's holders, and loses another site while tables move. `EarlyTakeoverTest` loses a tallier 0.9 s before the close.
