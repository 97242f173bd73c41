# cover-42: short epochs become the baseline

**Found by** a model, while [checking the sources](checking-sources.md).

**How it shows.** Some of a town's phones begin to lag. Epochs read `true` until their first late row comes, and then `coverage` is 0.9999 for 0.89.

**Cause.** The short epochs pass every rule, so the loss is measured from them.

**Partly fixed.** An epoch with over 15% fewer phones than usual is [not complete](bug-cover-37-a-dead-feed-is-taken-for-replaced.md), and is no baseline. Smaller losses are still open.
They need a baseline from before the late rows' own times, which the ledger does not keep. That has not been tried.

**Test.** `SmallSignsTest.phonesThatBeginToLagStayInTheBaseline`, which is expected to fail.
