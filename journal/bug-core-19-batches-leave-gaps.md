# core-19: a feed that sent every 20 s made every other epoch a gap

**Found by** the `clients` tester, a model.

**How it showed.** A cluster's only feed posted JSON every 20 s. Every report was counted and `carry` was 30 s, yet two of five epochs were gaps, and CAMARA had no data for the period.

**Cause.** `Sealer.choose` decided a gap when no proxy held a report of the epoch, whatever the tables carried.

**Fix.** Such an epoch is sealed like any other while every report of the last epoch that had any still stands, and no table is lost. If it then counts under k phones, or under 99% of that epoch's, it is a gap after all.
A recording's hole is sealed only if that holds for all of it, so longer holes stay gaps from their start. `FeedSilenceDetector` counts epochs without reports, not gaps, so its alert comes no later.

A first fix lacked the 99%. The `core4` tester, a model, showed that phones of earlier epochs then run out unseen: 6,000 of 10,000 at coverage 1 after a feed closed. A JSON source's were called missing, though they had switched off.

**What is left.** If over 1% of the phones run out in an epoch between two batches, it is still a gap. `CarryTest.batchesWhosePhonesSwitchOffLeaveNoGap` is expected to fail.

A second fix read the feeds' rhythm from the ledger, and waived the 99% until the next batch was due. It was undone: the `core` tester, a model, sent a file every 30 s, and every third epoch read 5,336 of 10,000 phones at coverage 1.
A carry runs from a report's time, so phones that were in the last batch run out too. Telling them from those that it left out would take each report's epoch of arrival, which the phone tables do not keep.
The rhythm (`Batches`) now only keeps a source from failing in an epoch that has the 99%.

**No rule that decides as the epoch closes can be right.** Send batches of 1,000 and then 970 phones. If the third has 940, the 30 had switched off, and the epoch before it should read 970 at coverage 1.
If the third has all 1,000, they were on, and that answer is 3% short. Until the third batch comes, the proxies have the same reports in both cases, so each report's epoch of arrival would not tell them apart either.
Calling the 30 missing, or the coverage unknown, breaks a promise in the first case. The gap is the one outcome that gives no wrong number in either. `CarryTest.phonesThatMissOneBatchAreNeverLeftOutUnseen` is the second case.

That leaves holding the epoch back until the next batch has closed, and looking at who came back. It was worked through, and not built. Today's tallies can't give that number, so the proxies' calls would need a new field.
The batch's own epoch would then wait for two more tallies and a decision, where a leader's fault already leaves about a second of the 15.

**Tests.** Six in `CarryTest`. `StorageAudit` now checks epochs without reports too.

**Cost.** When every feed stops, counts go on from carried reports for 20 s before the gap begins, as they always did when only some feeds stopped.

**Closed by [named sources](named-sources.md).** The 99% is gone: the epoch is published, and says whether it is complete (`CarryTest.batchesWhosePhonesSwitchOffLeaveNoGap`). Phones that one batch leaves out are [a loss that nobody can see](../docs/promises.md#losses-that-nobody-can-see). Cost: when the only feed stops, up to two epochs have fading counts, at `complete: false`, where they were gaps.
