# leak-7: positions that were refused as `sparse` are still used

**Open. No fix has been attempted yet.** A real attempt needs an observer in the privacy study, and there was no time for one.

**Found by** the `privacy` tester, a model.

**How it shows.** P7 says that refusal drops the position. But 360 refused phones in a suburb's named place gave an estimate of 358. A lone clinic's 240 visitors,
all refused, gave 250. And 19 refused phones added about 18 to their cell's weight when 110 others came in the next epoch. Refused phones also show in
coverage's districts. Every such number keeps its holdback and k. What is false is what the verdict tells the operator.

**Cause.** A tile is known to be sparse only once all shards are summed. By then `ShardScan` has given the position to the places, and kept it for
carrying and for coverage. `RowOutcomes` only labels the verdict afterwards.

**What an attempt must solve.** These are from reading, and none is measured.

- It needs two passes: tally the cells, sum them, and only then count places and build the next table. Both holders of a shard must be told the dense tiles.
- The threshold of k is exact. If it decides what is stored, the twentieth phone in a tile decides whether nineteen are carried and counted in a place. That is a jump of 20
  against noise of 15, where today a phone moves a count by 1. So the threshold needs fresh noise of its own, and an observer must show that it leaks less than today.
- Phones that report at different times make k only through the carry. If refused positions are not carried, such a tile may never become dense.
- The checker's `CarryModel` carries sparse reports too.

**Done so far.** feeds.md and privacy.md say what really happens.

**Tests.** `RefusedPositionsTest` has one for the carry, one for places and one for coverage. All are expected to fail.
