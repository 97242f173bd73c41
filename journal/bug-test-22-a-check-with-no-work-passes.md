# test-22: the checker passes when a check had no work

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Open.**

**How it shows.** The planted bug `P3-know-no-loss` [was missed](audit-of-0.5.0.md), since its run gave the check of `coverage` nothing to check. CI runs no planted bug.

**Cause.** `SeedOutcome.passed` looks only at findings. The checker demands a `coverage` only once an area has read complete, and can strike before that.

**Test.** `SeedOutcomeTest.aRunThatCheckedNothingDoesNotPass`, marked.

**The fix to try.** Wait for `complete` before the first fault, work out which checks the chosen faults must give work, and fail on any of those that is idle.
