# leak-16: a daily habit shows within a month

Split from [leak-10](bug-leak-10-limits-of-privacy-and-keys.md). Open.

**Cause.** Over D days a phone's habit adds up like D, and the holdback's noise like √D. So some habit beats any noise.

**Test.** `ObserversTest.aFortnightsHabitIsProvedNoMoreOftenThanOneStay` is expected to fail.

## Two attempts

One takes half of each holdback's variance from noise that repeats every day, patched into `SmoothNoise`. The other is `--holdback 2`.
The observer scores each night's stored blocks with `Claim`, and weighs the nights by their covariance, as estimated from the same runs. It watches less of each day than the study's observer, so it is weaker.
Each figure is of 32 habits, over 28 days in Halvern at 400,000. It was sure of no false one.

| | Shipped | Half repeats daily | Twice the holdback |
|---|---|---|---|
| Sure of a habit of every day | 13 | 1 | 1 |
| Of a habit of five days in seven | 12 | 17 | 0 |
| Deviations between a true and a false habit, for those two | 2.3, 2.2 | 1.4, 2.1 | 1.0, 0.9 |
| Median error of 1 km squares at 400,000, Halvern / Port Ansel | 3.8 / 4.0% | Not run: an epoch's noise is as large | 5.1 / 5.0% |
| Of 500 m squares at 4 million | 5.8 / 4.2% | | 7.0 / 4.9% |

Noise that repeats hides only a habit with no day off. A weekend shows the observer that noise alone, and it subtracts it. Any single stay has such days around it too, and would keep only half its noise.

Twice the holdback halves the evidence, so the month becomes about four. But a region then needs about 180 phones, where it needs 100 now, and every count is less exact.
Neither is better overall, so the default stays. An operator who prefers that trade has the option.
