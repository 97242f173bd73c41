# cover-42: short epochs become the baseline

**Found by** a model, while [checking the sources](checking-sources.md).

**How it shows.** Some of a town's phones begin to lag. Epochs read `true` until their first late row comes, and then `coverage` is 0.9999 for 0.89.

**Cause.** The short epochs pass every rule, so the loss is measured from them.

**Fix.** An epoch with over 15% fewer phones than usual is [not complete](bug-cover-37-a-dead-feed-is-taken-for-replaced.md), and is no baseline.
After a smaller loss, the late rows come on top of the baseline's. `coverage` is then `null`, by the rule of [cover-44](bug-cover-44-swapped-coordinates-keep-coverage.md).
Going back to an older baseline lost, by reasoning: phones that switched off meanwhile would count as missing.

**Test.** `SmallSignsTest.phonesThatBeginToLagStayInTheBaseline` failed before.
