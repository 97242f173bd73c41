# cover-133: a loss has no `coverage` after lost tables or a surge

**Found by** [giving three checks their old demands again](bug-test-30-checks-that-were-loosened.md). **It is open.** `complete` is rightly `false`, and no number is wrong.

| Case | Shown by |
|---|---|
| A feed is dead, and all proxies restart. No area has a number from then on. Release 0.6.0 passed this test. | `LossShapesTest.andTheyKeepTheirCoverage`, marked |
| A feed fails within a carry of such a restart. Three of 200 seeds show it, and release 0.6.0 passed them. | `RandomFeedsTest.aFeedThatIsHeldUpSoonAfterLostTablesHasACoverage`, marked |
| A feed lags soon after it sent old copies. One epoch has no number. The excuse for lost tables had covered this too. | `RandomFeedsTest.soHasOneThatLagsSoonAfterOldCopies`, marked |
| A surge ends, and for a minute answers are `null`, or have no number. The manuals of both releases allow that. | The record's `surge`, as `C21 (cover-133)` |

On real processes, `record.py --crowd 200000 --leap 1500000 --scale 0.4 --seed 90419` had a surge, and then a dead feed while all proxies were killed. It found `C21 (cover-133)` 12 times, and `C19 (cover-133)` twice.
Its last epoch, about a minute after all was well, was `null` in two areas; that was not traced.

**Cause.** 0.6.0 divided the count by the source's last complete one, which the ledger kept. [The last sender's rule](last-sender.md) counts the missing phones in the tables, so it has no number once those are lost. [cover-72](bug-cover-72-losses-with-no-coverage.md) has the same cause. The lag's epoch was not traced.

**The fix to try.** The ledger still has each sender's peak and each source's census, which could stand in for the tables. It was not tried.
