# core-19: a feed that sent every 20 s made every other epoch a gap

**Found by** the `clients` tester, a model.

**How it showed.** A cluster's only feed posted JSON every 20 s. Every report was counted and `carry` was 30 s, yet two of five epochs were gaps, and CAMARA had no data for the period.

**Cause.** `Sealer.choose` decided a gap when no proxy held a report of the epoch, whatever the tables carried.

**Fix.** Such an epoch is sealed like any other while every report of the last epoch that had any still stands, and no table is lost. If it then counts under k phones, it is a gap after all.
A recording's hole is sealed only if that holds for all of it, so longer holes stay gaps from their start. `FeedSilenceDetector` counts epochs without reports, not gaps, so its alert comes no later.

Sealing until the last report expires would add an epoch with half of the phones. After a feed has closed, nothing would show that they are missing.

**Tests.** Three in `CarryTest`. `StorageAudit` now checks epochs without reports too.

**Cost.** When every feed stops, counts go on from carried reports for 20 s before the gap begins, as they always did when only some feeds stopped.
