# core-9: the places' visitors were in no memory budget

**Found by** the `proxies` tester, a model.

**How it showed.** With proxies of 256 MB, 200,000 phones that each pass a new named place every 10 minutes ended two of three proxies after 11 hours, within seconds of each other.
And once one shard's visitors took over 64 MiB, which is 4 million phones at 135 places a day, a restarted proxy could never copy that shard.

**Cause.** `VisitorLog` keeps 16 bytes on the heap for each phone and place for 25 hours, and `Capacity` did not count them. `TableFetcher` sent a table in chunks, but all of its visits in one reply.

**Fix.** Each proxy tells the sealer whether its visitors take over a quarter of its heap, or over 256 MiB in one shard. If any does, the epoch's terms say to forget all who have left, and so does its decision, so that both holders make the same table.
The blocks' `since` discloses it, as after a loss. Those who are present stay so, with their stays and rations. Visits are copied in parts, like the chunks.

A cap that each shard applies by itself was the other way. But readers go by the latest `since` of all shards, so shards that forget at different moments would keep it recent for ever.

**Tests.** `FullVisitorsTest` and `VisitorMemoryTest`.

**Cost.** A window that crosses such an epoch is counted in two parts, with a wider range. A proxy whose visitors took between a quarter and about half of its heap used to keep them.
Storage can see in which epoch the sum of millions of records passed the limit. A flag in the ledger's version 3.
