# test-1: the run with mixed faults failed on coverage now and then

**Found by** CI, in `PromisesIT.everyPromiseHoldsUnderMixedFaults`: one run of four read 0.52 for a true 0.93, after every proxy had returned with an empty disk.

**Cause and fix.** The test was right, and the answer was wrong. It is [cover-3](bug-cover-3-coverage-guessed-after-restarts.md), which has the cause, the fix and its cost.
Whether it showed depended on which feed came back first.

**Test.** That case, with its seed, workload and limits as they were. The checker has learned that coverage may be unknown beyond the budget, for a stated time.
