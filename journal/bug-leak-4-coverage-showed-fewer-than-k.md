# leak-4: coverage listed a lone phone's tile, and gave away a total under k

**Found by** the `privacy` tester, a model.

**How it showed.** After a restart that left one shard's table, `dump --coverage` listed nine tiles that each held one phone. After another, `reached` gave the exact number of phones in an epoch that stored none.

**Cause.** Both came from guesses. The phones of the surviving tables were scaled up to stand for all, before the holdback, so one phone weighed 128. And `reached` was the tallied phones over those and the forgotten.

**Fix.** [Both guesses are gone](bug-cover-3-coverage-guessed-after-restarts.md). Each phone weighs one, and `reached` is 0 or 1. Whether coverage is known treats any number under k as 0.
The new choices about a tile, whether it is dark and which part of its district it is in, are made on numbers with a holdback of their own, and the ledger keeps only such numbers of tiles.

**Tests.** `TownCoverageTest.aTotalUnderKLeavesNoTraceInCoverage`, and `LonePhoneTest`, which leaves five of the 128 tables. On 3e19f53 it lists four lone phones' tiles, with about 25 phones each.
It replaces a test that lost only a third of the tables, and passed on that code too.

**Cost.** That of cover-3. The privacy study has no observer for an outage's numbers, so their strength is argued and not measured.
