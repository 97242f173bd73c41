# test-13: the checker excused more than the promises do

**Found by** the `v-tests` reviewer, a model, who read every change of the fault tests since version 2; by a second reviewer, a model; and by the planted bug `P3-stay-unknown`, which was missed.

| It let pass | Now |
|---|---|
| Unknown coverage after any shedding, even with no fault | Shedding only prolongs a cause that the run made (`CoverageCheckTest.sheddingIsNoCauseByItself`). |
| Unknown coverage for ten epochs, if one phone was kept out as the run began | It takes 80, as in [feeds.md](../docs/reference/coverage.md). |
| Up to 0.5% of reports lost to a slow link on the leader | A round of slow links alone may lose none. |
| Unknown coverage for a carry and three epochs after a round's recovery, which comes 6 to 18 s after its healing | A carry and two epochs after the nodes are ready and the feeds are back. |
| After a lost ledger, any shortfall of 1% for an hour | Only until the count is first back. |
| An area's `null` beyond the budget, though nobody was kept out | It fails. |
| A patch of a coverage with under k phones, or a listed number under k | It fails (`PatchCheckTest`). |
| An `EXPIRY` call with any `published` id, any lower mark, and at any rate; a manifest with any lower mark | The id and the mark are those of manifests, one call in 20 s. A manifest's mark follows from its parent's. |
| A read of any partitions, any number of times, or of none with any anchor | One block at a time, in order, once from each server for each summary that was read. |

Eight cases of `TrafficCheckTest` fail on the earlier check. The stricter one found no leak in a run with eight `EXPIRY` calls. No run was long enough for a read, which takes half an hour.

**Cause.** Each allowance was written for one run, and not from the promise's words.

**What failed.**

- Timing unknown coverage from the healing would fail a busy machine, where a killed proxy takes over 6 s to be ready.
- At first, any epoch that met the recovery and lost reports prolonged the fault. The next round's first loss then counted too, and the planted bug was missed again. The epoch must now be sealed before the next round.
- The planted bug's carries start as the tables are lost, so a long outage uses them up. With seed 2 and an outage of 6.5 s, it is caught by three epochs. Seed 33 caught it by four, but the plant keeps its seed.

**Left.**

- A count that never comes back after a lost ledger still excuses an hour. That is [cover-17](bug-cover-17-another-feeds-run-hides-a-dead-town.md), and a run's phones fall by about 1% after its first carry.
- An area's `null` is held to the formula, and not to whether a number would have been right.
- Any phone that has been in a patch counts for its k, since a missing phone stays where it was last heard.
- When a proxy calls is free, as it always was. So is which recent manifest it names, and how often it starts to read again.
- CI strikes the leader at the worst moment only with 2 s epochs; `chaos --full-size` does it with 10 s.

**Cost.** None to the product.
