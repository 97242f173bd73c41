# test-26: the checker lacks rules and loads

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Partly fixed.**

**Fix.** [The checker](how-chaos-checks.md) now has the rules `no-fix` and `lapsed`. The faults `no-fix` and `lapse` give them work. CI runs neither fault, and `CompletenessCheckTest` has both rules.

**What they found.** `chaos --once-each --faults no-fix,lapse` passed with seed 3. With seed 1, the first epoch in which phones with no fix ran out had a `coverage` of 0.9999 for 0.9797.
That is off by 0.0202, where 0.02 is promised. About 200 phones were out, over many tiles, so the likely cause is that of [cover-43](bug-cover-43-small-losses-read-complete.md).
The same figures came again of a feed that returned, and [cover-121](bug-cover-121-the-last-phones-of-a-returning-feed.md) ended them there. That fix is for a sender's missing phones, and phones with no fix are counted apart.
In virtual time, a town of 8,000 in which 164 lost their fix read `false` with no `coverage`, which is right, under each of six secrets. So that case has no test, and may remain.

With `--scenario rush` and seed 1, the fault `lapse` gives its rule no work, and the run fails for that. Release 0.7.0 does the same.

**Still missing.** There is no rule for how long `lost` holds, and no load for `refused`, `not-standing` or `carry-too-short`. [The last two have their rules again](bug-test-30-checks-that-were-loosened.md). The checker never tries a restore, `set`, `min_stay`, overlapping places,
clocks that go back, or shedding for want of CPU. CI has no `--network` run. No test is marked: the missing checks are the bug.
