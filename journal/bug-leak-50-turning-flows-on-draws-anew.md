# leak-50: turning flows on or off draws the noise anew

**Open.** **Found by** [the review of flows' privacy](flows-review.md#what-it-does-not-cover), which is a model's, by reading.

**Cause.** The raised holdback has a key of its own, since one knot at two sizes could be solved for. So the counts on both sides of the change have independent noise, also at its slowest scales, and a ladder's windows are seen under both. Their mean has less noise than two epochs in a row otherwise give.
`HoldbackSecretTest.turningFlowsOnGivesNoSecondReading` is marked. No observer has been run on it.

**Not tried:** keep the usual draw, and add an independent one of 0.46 times its size. That has 1.1 times the deviation, shares no knot at two sizes, and gives no second reading. It changes every stream's sampler, and needs new rules for the cloak.
