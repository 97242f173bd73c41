# core-9: the places' visitors are in no memory budget

**Open.** No fix has been tried yet.

**Found by** the `proxies` tester, a model.

**How it shows.** With proxies of 256 MB, 200,000 phones that each pass a new named place every 10 minutes end two of three proxies after 11 hours, within seconds of each other. That loses the day's visitors.
And once one shard's visitors take over 64 MiB, which is 4 million phones at 135 places a day, a restarted proxy can never copy that shard.

**Cause.** `VisitorLog` keeps 16 bytes on the heap for each phone and place for 25 hours, and `Capacity` does not count them. `TableFetcher` sends a table in chunks, but all of its visits in one reply.

**What a fix needs.** A cap for each shard, past which the shard starts again from `Visits.NONE`, which a block's `since` already discloses. Both holders must build the same table, so the cap has to travel in the epoch's terms, and can't come from the local heap.

**Test.** `VisitorMemoryTest`, which is expected to fail.
