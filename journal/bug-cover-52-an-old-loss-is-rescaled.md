# cover-52: `coverage` forgets a loss that is three minutes old

**Found by** a model tester of release 0.5.0, twice each. **Open.**

**How it shows.** `complete` stays `false` in both cases.

- Two sources serve halves of a town of 40,000 moving phones, and one dies. After 180 s, `coverage` jumps to between 0.91 and 0.98, for a true 0.52. The estimate reads 20,888 (20,785 to 21,480).
- A town's large source dies, and its small one 200 s later. `coverage` rises from 0.34 to 0.66, while the truth falls to 0.22.

**Cause,** by reading. After 180 s a loss goes by old shares (`Loss`). `CompletenessBuilder` then scales each tile's missing phones by those that are there now, which can be none.

**Test.** `OldLossesTest.aSecondDeadFeedAddsToTheFirstOnesLoss` is marked for the second case. No fix was tried.
