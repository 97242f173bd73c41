# test-22: the checker passes when a check had no work

**Found by** a model that read the journal, the manual and the history of release 0.5.0.

**How it shows.** The planted bug `P3-know-no-loss` [was missed](audit-of-0.5.0.md), since its run gave the check of `coverage` nothing to check. CI runs no planted bug.

**Cause.** `SeedOutcome.passed` looks only at findings. The checker demands a `coverage` only once an area has read complete, and can strike before that.

**Fix.** A run fails if a check that it was meant to give work had none. Every run must check answers and their repeats, and freshness and availability unless it is `--safety-only`.
With `--once-each`, each fault of a feed, and an overload, must also give work to the check that it is for. Such a run waits up to 30 s for the western source to be complete before it strikes.

**The missed bug had another cause.** With that wait it was missed again, though the run now failed for its idle check. A coverage is owed only for the whole area or inside an even loss.
In that run the unruly feeds keep the whole area from ever being complete. It now leaves them out.

**Tests.** `SeedOutcomeTest`. `PlantedBugsIT` runs that bug and one more in CI, and fails if any patch no longer applies.

**Cost.** A run with too few phones for a coverage now fails with those faults.

**Still open,** as an independent review noted: with the unruly feeds, a dead feed's run needs some coverage to check, but can pass with none that was demanded. The other 36 planted bugs were not run again.
