# test-3: the check of availability could get no epoch to check

**Found by** CI, in `PromisesIT.carryAndCoverageHoldThroughSlowNodesALostSiteAndADeadFeed`, which failed four runs of four on a large machine.

**How it showed.** No promise was broken, but the test's own assertion that some phones had been checked failed.

**Cause.** The share of phones that an epoch counts can be checked only once the run is a carry old, and only within the budget. The first faults came two epochs into the run.
If they healed quickly, the takeover, which is beyond the budget, began before any epoch was old enough. Worse, even in passing runs most epochs of the slow node and the lost site went unchecked,
and `chaos` itself would have said "passed".

**Fix.** The fault was the test's. With `--once-each`, the first round now waits until the run is a carry and three epochs old, so every epoch of a round within the budget is checked.
Limits, workload and seed are as they were, and runs with random rounds still strike a young cluster. `chaos` also names each check that had nothing to check, in words and under `nothing_to_check`.

**An attempt that lost.** Waiting just before the first round beyond the budget makes the test pass too, but then it checks quiet epochs and not those with faults.

**Tests.** That case of `PromisesIT`, and `SeedOutcomeTest`.

**Cost.** About 14 s in each such run with 2 s epochs.
