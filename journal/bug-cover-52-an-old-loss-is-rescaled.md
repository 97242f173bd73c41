# cover-52: `coverage` forgets a loss that is three minutes old

**Found by** a model tester of release 0.5.0, twice each.

**How it shows.** `complete` stays `false` in both cases.

- Two sources serve halves of a town of 40,000 moving phones, and one dies. After 180 s, `coverage` jumps to between 0.91 and 0.98, for a true 0.52. The estimate reads 20,888 (20,785 to 21,480).
- A town's large source dies, and its small one 200 s later. `coverage` rises from 0.34 to 0.66, while the truth falls to 0.22.

**Cause,** by reading. After 180 s a loss goes by old shares (`Loss`). `CompletenessBuilder` then scales each tile's missing phones by those that are there now, which can be none.

**Fix.** `MissingPhones` does that scaling now.

- Phones that a second fault keeps out still count as being there.
- Phones that another source has taken may be anywhere, so they are no measure of a tile's crowd.
- A crowd that only changes tiles leaves the service area's loss as it is.
- Phones that enter a dead feed's ground seem to switch off. They are missing too: as many as both that ground and the service area still lack, and at most as many as have left it.

**Tests.** `OldLossesTest.aSecondDeadFeedAddsToTheFirstOnesLoss` and `phonesThatEnterADeadFeedsGroundAreMissingToo`. Both failed before.
