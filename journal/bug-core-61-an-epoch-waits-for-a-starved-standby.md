# core-61: an epoch waits for a starved standby's tables

**Found by** a run of 200 million phones on [separate machines](where-the-time-goes.md#the-second-round), once, with no fault but the hosts'. **It is fixed in virtual time, and was not run again at that size.**

**How it showed.** One epoch was countable after 47.8 s, and the next seven after 45 to 8 s. Nothing was lost or shed, and the cluster caught up by itself. The proxies' scan threads were idle meanwhile.

**Cause, as far as the logs show.** The hosts of two proxies, in two sites, took about four of their eight cores. Both were late with an epoch, and its decision gave some shards new standbys, among them those two.
No epoch is sealed while a table that only one site has is being rebuilt ([core-51](bug-core-51-acknowledged-with-one-holder.md)), and that wait had no bound. The roll call was repeated for 37 s, which nothing else explains; no log line named the wait.
One of the two fetched 700 MB of tables in that time, at 9 to 25 MB/s. The other completed no part of a table.

[core-58](bug-core-58-a-short-pause-stops-sealing.md) cured this for a holder that pauses once, since that one catches up from the parcels. It does not help if the new standby is as slow as the old.

Two later runs showed it again: 21 s after a site's loss, and 25 s at a site's return.

## The fix

The wait stays, since P1 rests on it. It no longer depends on the starved proxies. Each change has its case in `SlowTableCopiesTest`, with six proxies in three sites, and all failed before.

| Change | Before | After |
|---|---|---|
| **The wait is hedged** (`TableWait`). The leader asks a third proxy, in a site that lacks the table, to copy it from its tallier. Whoever has it first ends the wait. The log names the epoch, and who rebuilds and copies. | The epoch took 6.7 s, with tables that take a starved proxy 6 s | 1.3 s |
| **No epoch waits for a rebuild that has no table to start from,** as the inventories show. After a proxy's death, its heirs had to hear that from every other proxy, for each shard, and the starved ones answered last. | Two or three later epochs took 7 to 10 s | At most 1.4 s |
| **A copy outlasts its source's silence,** for up to 3 s, as other work does | It never ended, from a source that stalled for one second in two | It ends |

"Before" has all three switched off. With only the second off, later epochs still waited.

**Cost.** While an epoch waits, each of its tables is copied once more, from its tallier, and the copier keeps it for an epoch or more. A copy whose source loses its power turns to the next after 3 s, and not 0.7.

## Options that lost

| Option | Why |
|---|---|
| Take a long rebuild for its proxy's failure | It gives up P1, as `StarvedStandbysTest` shows of any bound by time |
| Make a late proxy the last choice for a new standby | Not built. It would make the wait rarer, but a proxy can starve after it is chosen. The copier is chosen that way. |
| Go on with a rebuild across decisions, so that nothing waits | Not built. The standby would keep every epoch's parcels, and the old holder its table, and each later sealer would have to know of both. |
| Begin the third copy at the decision | The replaced holder mostly catches up within a second, so nearly every such copy would be wasted |

## What is left

- The wait lasts as long as a sound proxy's copy: 2 to 3 s at 200 million phones, by estimate. So that epoch can still be a little late. At 120 million it was far more, because [tables were copied one at a time](bug-core-81-tables-were-copied-one-at-a-time.md).
- Three proxies have no third to ask, and nobody is asked while two sites are 30 s behind.
- These are all beyond the fault budget, as are two things that the test showed on the way:
  - With a link of 3 kB/s between two proxies, and a third dead, a tally can wait 20 s for its parcels. That is [core-1's cost](bug-core-1-a-thin-link-stops-counting.md#costs).
  - A stand-in that could not hear the rebuilding standby sealed without waiting. That is [core-85](bug-core-85-sealing-with-one-holder.md).
