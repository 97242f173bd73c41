# test-26: the checker lacks rules and loads

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Open.**

**What is missing.** [The checker](how-chaos-checks.md) has no rule for `no-fix`, `lapsed` or how long `lost` holds, and no load for `refused` or `carry-too-short`. It never tries a restore, `set`, `min_stay`, overlapping places,
clocks that go back, or shedding for want of CPU. CI has no `--network` run.

**Test.** None: the missing checks are the bug.
