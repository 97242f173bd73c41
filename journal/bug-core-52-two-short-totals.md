# core-52: two short totals were never explained

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **One was most likely the checker's mistake. The other is open.**

**How it showed.** [Seed 42109](running-the-sources-checks.md), on starved cores, stored 66 phones fewer than the checker expected. [A run with a thin link](bug-core-38-no-time-for-a-detour.md) stored one too few.
The runs' records are gone.

## The checker's mistake

A poor fix that misses its epoch, and is then too old for the next, keeps the verdict `inaccurate` and has no effect. The checker allowed for that only during a fault of its own making.
Starved cores are no such fault, so it took those phones for sure.

Three starved replays showed nothing. Pausing all proxies for 16 s, before the seed's first fault, showed it in two runs of two.
A patched build named the phones whose only reports were poor fixes that the feed had failed to deliver.

| Run | Short by, in each epoch | Named phones |
|---|---|---|
| 1 | 2, 2, 4, 4, 186, 489, 352 | 2, 2, 2, 2, 184, 485, 346 |
| 2 | 2, 2, 2, 2, 2, 222, 527, 309 | 1, 1, 1, 1, 1, 220, 523, 307 |

**Fix.** Such a report's fate is now also unknown if another report of its epoch was `unavailable`. One more paused run then had no short total.
That leaves room for the up to six phones an epoch that were not named, and does not explain them.

**Test.** `ReportCheckTest.aPoorFixMayBeMissingOnlyIfAParcelMissedItsEpoch`.

## The thin link

That run's checker, `checker/record`, assumes the same within the fault budget. Its short epoch had 54 `unavailable` reports, and up to 3% of reports are poor, so one such phone is about what to expect. That is only reasoned.

A follower on 10 kB/s was run three times on 01f42df4. With a fifth of the phones sending old reports, it was run twice on 363c5cad, and once on the parent of f3b30309. No report was `unavailable`, and no total was short.
So that checker is unchanged, and there is no test.

Five more runs had a follower on 10 kB/s for 50 or 60 s. In two of them, 30% of the reports were 24 to 36 s old and 15% were poor. Again no report was `unavailable`, so the suspected cause was never reached.
No total was short, but for a run's first epoch, whose 2 phones were under k. **It stays open, with no test.**
