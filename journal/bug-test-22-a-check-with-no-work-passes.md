# test-22: the checker passes when a check had no work

**Found by** a model that read the journal, the manual and the history of release 0.5.0.

**How it shows.** The planted bug `P3-know-no-loss` [was missed](audit-of-0.5.0.md), since its run gave the check of `coverage` nothing to check. CI runs no planted bug.

**Cause.** `SeedOutcome.passed` looks only at findings. The checker demands a `coverage` only once an area has read complete, and can strike before that.

**Fix.** A run fails if a check that it was meant to give work had none. Every run must check answers and their repeats, and freshness and availability unless it is `--safety-only`.
With `--once-each`, each fault of a feed, and an overload, must also give work to the check that it is for. Such a run waits up to 30 s for both well-behaved sources to be complete before it strikes.

**The missed bug had another cause.** A coverage was demanded only for the whole area, which the unruly feeds keep from ever being complete, or inside an even loss. Four runs with those feeds demanded only 1 to 3.
Now, if a stopped feed is a run's only fault, every short area of 8,000 phones that was complete must have a coverage, unless it is withheld for cutting an uneven loss. The run that had demanded 1 demands 14.

**Tests.** `SeedOutcomeTest`. `PlantedBugsIT` runs that bug, with the unruly feeds, and one more in CI. It fails if any patch no longer applies. The other 36 planted bugs were not run again.

**Cost.** A run with too few phones for a coverage now fails with those faults.
