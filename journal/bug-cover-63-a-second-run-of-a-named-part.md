# cover-63: one of two runs of a named part is killed, and is not missed

**Found by** a model tester, on a real cluster.

**How it shows.** A second run of `--part 1/2` takes over a town, while the first goes on with the part's other phones. It is killed 40 s later. The town reads 0 of 8,500, and `complete: true`, for good.
It is under 15% of its source, so no fall shows.

**Cause.** A named part is expected, and its runs are not. The part still sends, so this passes for a deploy after which some phones switch off.

**No fix was tried in code.** Both that were considered lose, by reasoning:

- The ledger could follow each run of a named part, and strike a balance when one stops. That is a new stored fact, and would bring the doubts of unnamed feeds to every deploy and Kafka rebalance.
- An overlap could count as an interruption. That would read `false` for one carry, and then `true` again.

Give each process that has phones of its own a part of its own.

**Test.** `ThinLossesTest.aSecondRunOfANamedPartIsMissed` was expected to fail.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. Each run is a sender of its own, so the killed one's phones are missing until they report.
