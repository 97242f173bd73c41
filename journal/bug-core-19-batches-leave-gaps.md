# core-19: a feed that sent every 20 s made every other epoch a gap

**Found by** the `clients` tester, a model.

**How it showed.** A cluster's only feed posted JSON every 20 s. Every report was counted and `carry` was 30 s, yet two of five epochs were gaps, and CAMARA had no data for the period.

**Cause.** `Sealer.choose` decided a gap when no proxy held a report of the epoch, whatever the tables carried.

**Fix.** Such an epoch is sealed like any other while every report of the last epoch that had any still stands, and no table is lost. If it then counts under k phones, or under 99% of that epoch's, it is a gap after all.
A recording's hole is sealed only if that holds for all of it, so longer holes stay gaps from their start. `FeedSilenceDetector` counts epochs without reports, not gaps, so its alert comes no later.

A first fix lacked the 99%. The `core4` tester, a model, showed that phones of earlier epochs then run out unseen: 6,000 of 10,000 at coverage 1 after a feed closed. A JSON source's were called missing, though they had switched off.

With the 99%, an epoch between two batches was still a gap if over 1% of the phones ran out in it. But the ledger shows the feeds' rhythm (`Batches`). If the last two runs of epochs with reports were each shorter than a carry,
no report is due until the silence is longer than the one between them. Until then the count is what it would be with no fault, so the epoch is sealed, and its silence alone makes no source fail.

**Tests.** Six in `CarryTest`. `StorageAudit` now checks epochs without reports too.

**Cost.** When every feed stops, counts go on from carried reports for 20 s before the gap begins, as they always did when only some feeds stopped.
