# core-52: two short totals were never explained

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **One was most likely the checker's mistake. The other is open,** as is [a total with seven too many](#evidence-that-names-phones). A later run's two were the checker's mistake.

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

## The same mistake, beside a late parcel

[A later run](bug-test-22-a-check-with-no-work-passes.md#all-38-planted-bugs-on-386a1fa2) on starved cores stored too few phones in two epochs. Its record was kept, and **shows that none was lost.**
The checker handed its western feed reports up to 14 s old, under a carry of 12 s. Some went into the last epoch that could carry them, 0.2 to 0.6 s before its grace ended, and their parcels missed it.
The good fixes in them were `late`. The poor ones kept the verdict `inaccurate` and had no effect, as [the manual says](../docs/reference/reports.md#verdicts).
No report of those epochs was `unavailable`, and none of these was sent after the grace, so the checker took their phones for sure.

The verdicts' times tell the two kinds of poor fix apart. These were answered together with the `late` rows, over 0.2 s before any feed heard `counted` for that epoch.

| Epoch | The checker's range | `late` rows | Phones with only such a poor fix | Sure phones, less those, and 5 unsure ones whose poor fixes were answered with their epochs | Stored |
|---|---|---|---|---|---|
| 899762405 | 28,365 to 28,372 | 942 | 14: 2423, 5537, 5555, 6041, 6359, 7853, 7985, 11879, 12233, 12515, 12713, 14621, 25595, 29303 | 28,356 | 28,356 |
| 899762406 | 28,502 to 28,508 | 722 | 11: 6923, 8063, 14711, 15197, 16415, 16817, 21047, 22733, 26939, 27647, 27971 | 28,496 | 28,496 |

The same sum gives the stored totals of the two epochs before and the three after, to the phone. That leaves no room for a lost `counted` or carried report, unless a phone too many made up for it.
The proxies' logs have no restart, election or rebuilt table in those epochs, and no report was `overloaded` or `unknown`.

**Fix.** A poor fix that may have become too old is now also unknown if another report of its feed was `late` for the same epoch, and that was not the report's own epoch.
Another feed's does not count: the unruly feed has such reports in many epochs. On the kept record, the old checker gives the ranges above, and the new one 28,282 to 28,415 and 28,423 to 28,511. No cluster was run with it.
A second model read the change, and agreed: it excuses only reports that were never acknowledged.

**Test.** `ReportCheckTest.aPoorFixMayBeMissingIfAParcelOfItsFeedCameLate`.

**Cost.** Around such an epoch the total is checked less closely: on that record, to within 155 phones at worst, where it was 28.

### That run's coverages

They were no fault of the cluster's either. The checker misses a phone only if its feed was handed a report before the epoch closed.
Here its own sending ran so late that up to 2,212 phones ran out before their next reports were handed over. They were on and not counted, and the cluster said so. The checker left them out of the area's phones.

| Epoch | Area | `coverage` | The checker's share | With those phones |
|---|---|---|---|---|
| 899762404 | whole | 0.9240 | 0.9985 | 0.9250 |
| 899762407 | whole | 0.9687 | 0.9992 | 0.9702 |
| 899762403 | a western circle | 0.9397 | 0.9991 | 0.9275 |
| 899762405 | the same | 0.8635 | 0.9373 | 0.8608 |
| 899762406 | the same | 0.8777 | 0.9483 | 0.8751 |
| 899762407 | the same | 0.9168 | 0.9995 | 0.9131 |

All are within the promised 0.02. The third area with this finding, a western polygon, was not worked out. **The checker still does this,** so a run whose sending falls nearly a carry behind can fail P3 with no bug. This one failed availability too.

## The thin link

That run's checker, `checker/record`, assumes the same within the fault budget. Its short epoch had 54 `unavailable` reports, and up to 3% of reports are poor, so one such phone is about what to expect. That is only reasoned.

A follower on 10 kB/s was run three times on 01f42df4. With a fifth of the phones sending old reports, it was run twice on 363c5cad, and once on the parent of f3b30309. No report was `unavailable`, and no total was short.
So that checker is unchanged, and there is no test.

Five more runs had a follower on 10 kB/s for 50 or 60 s. In two of them, 30% of the reports were 24 to 36 s old and 15% were poor. Again no report was `unavailable`, so the suspected cause was never reached.
No total was short, but for a run's first epoch, whose 2 phones were under k. **It stays open, with no test.**

## The verdict, in 0.7.0

Each of these doubts came from one verdict with two meanings: `inaccurate` was said of a poor fix that kept its phone in the total, and of one that had no effect.
The second kind is now `late`, `future`, `overloaded` or `unavailable`, which undoes half of [feed-18](bug-feed-18-outside-gets-late.md)'s fix. `LabelsTest.aPoorFixThatTakesNoEffectSaysWhy` and `FeedEndingsTest` show it.

**Cost.** A program that counts `late` verdicts now counts late poor fixes too.

## Evidence that names phones

One starved run of `FreshnessIT`, before [feed-57](bug-feed-57-a-stalled-feed-takes-an-old-time.md)'s fix, stored seven phones too many. Its record is gone too.

Storage names nobody, so a wrong total can only be traced to phones whose reports had some fate in common. Both checkers now list each fate with its phones, the rarest first:
`chaos` in `reports/EPOCH-suspects.txt`, and the record in its finding. A fate that as many phones share as the total is off names them.

| Total | A way to get it with no lost or doubled phone | How far that is shown |
|---|---|---|
| One too few | A phone's `outside` report takes it out of the total. If its JSON answer is slow, the record leaves that report in doubt, and its *model* keeps the phone. The run then prints a total one under the model, and rightly no finding. | Seen in the runs below, with the phones named. The old entry says only "one phone fewer than its model", so it may have been this. |
| Seven too many | feed-57 counted reports an epoch early. The checker leaves such a report out of that epoch, so a phone with no other is one too many. | That run had feed-57. `ReportCheckTest.aReportThatIsCountedAnEpochEarlyMakesTheTotalTooLarge` shows the arithmetic, and no more. |

`Sender` and `VerdictTracker` were read for a refusal of a row that a proxy may hold. A parcel is refused there only with no exposure left, and is otherwise `unknown`. The proxies' tables were not read.

### Fifty minutes on two cores

Two clusters shared two cores for 51 minutes, with two busy loops for half of that time, and eight for 20 s. In the first two rows, seed 5201 ran release 0.7.0, seed 5202 ran 2b1dbf16, and the others 75d76145.

| Load | Seeds | Epochs | Wrong totals |
|---|---|---|---|
| `record.py --rough 0.5`, with `rate:follower:10+50` twice | 5201 to 5208 | 184 | None |
| `FreshnessIT`'s two loads, as `chaos --scenario rush --epoch 10s --once-each` | 5201 to 5204 | 111 | None |
| Its slow links, with the checker and its feeds paused seven times, for 2.2 and then 1.8 s. On 75d76145. | 5303, 5304 | 38 | None |
| The same, on the commit before feed-57's fix | 5303, 5304 | 39 | None |

- **Eleven epochs of the record were one to three phones under its model,** with no finding. The five that were traced each had such an `outside` report by JSON, as phone 23885 had in seed 5201.
- With every verdict taken at its word, 179 of the 184 totals were exact. The other five were one to six over. Each had JSON bodies that were sent twice, whose first copies may have counted; that was not traced to phones.
- No report of the record was `unavailable`, so the first suspected cause was again not reached.
- The pauses did not bring feed-57 back on the old code, so the cause of the seven is still only reasoned. Three more runs, with pauses from the first epoch, ended before their faults.
- Most runs broke promises of time, as starved ones do, and one read `false` for too long after its start. In all eight of the record, some reports took over 15 s during the thin link, nearly all by JSON. That was not tried on idle cores.

**It stays open, with no marked test.**
