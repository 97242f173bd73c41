# test-25: sixteen groups of tests are looser than in 0.4.0

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Open.**

**Where.** Five are the checker's rules: an uneven loss's `coverage`, a `null` one, poor fixes, holes under a long carry, and bounds and visits.
The others are in `FaultSimulationTest`, `PromisesIT`, the overload tests, `LossShapesTest`, the tests of full tables, those of the pace, `ForecastAnswerTest`, the tests of replays, `LostDataIT` with `EstimateIT` and `VisitsTest`,
the gateway's `RestoreTest`, and two deleted cases. [One review](review-of-tests-and-quick-forecasts.md), [a second](review-of-the-checkers-rules.md) and [a third](review-of-pace-and-forecast-tests.md) give old and new limits.

**Test.** None yet. Each must be restored, or its replacement checked independently. A restored one that fails is a bug of its own.

[More were loosened for 0.6.0](review-of-tests-changed-for-0.6.0.md).
