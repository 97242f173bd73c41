# core-21: an epoch was decided while one proxy alone could make its tables

**Found by** the second `record` tester, a model.

**How it showed.** Feeds were 110 to 185 ms away, so some parcels reached one follower just as the epoch froze. With the link between the two followers cut, killing one of them after the decision
left up to 4,673 reports `unknown`, and lost 354 acknowledged phones. With proxies 25 ms apart, a kill alone lost up to 55.

**Cause.** A shard's standby makes the same table as its tallier only if it has the same parcels. The sealer gave it 500 ms to fetch them, and decided whether or not it had. Until the standby had copied the whole new table, the tallier's was the only one.

**Fix.** The fix of core-1 fetches all shards' parcels in one call, and looks at what the standby could not reach. In the simulator that ends the loss from a kill alone.
For a bad link it passed over one of the two ends, which still left the other as the only holder. But the sealer reaches both ends, or one would count as down. So its own proxy now fetches those shards' parcels,
and the holders fetch from it (`Relay`). Only if that fails is one end passed over.

**Options that lost.** Leaving out the parcels that only one holder has is not safe, since their second copy may have been on a proxy that is down. Keeping the old table until the new one is copied saves the carried phones, and not the epoch's own.

**What is left.** When a proxy is passed over as slow, or is down, its shards have one holder until their tables are copied. That is a fault already, and `status --check` fails until then. If only the sealer's link to it is bad, [the standby makes them](bug-core-39-a-leader-with-one-bad-link.md).

**Test.** `TwoHoldersTest`. With the link cut, 4 of its 40 seeds lost phones before the relay.

**Cost.** While a link between two followers is bad, each epoch takes a second attempt, as before, and the leader fetches those shards' parcels.
