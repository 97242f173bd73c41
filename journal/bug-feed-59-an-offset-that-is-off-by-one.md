# feed-59: a false offset that hides exactly one record loses it silently

**Fixed** on a topic with no transactions. It was found by a model's reading of the journal, as the cost of [feed-48's last fix](bug-feed-48-a-false-offset-hides-later-batches.md).

**Cause.** If damage on the broker's disk moves a batch's offset by one, Kafka's consumer drops one record, and leaves a gap of one offset. Every committed transaction leaves such a gap too, so the member declared nothing.

**Fix.** Markers keep coming, and damage does not. If no gaps have been coming, a member keeps such a gap in mind. It names it unless another follows within 3 s, and at once if it gives up partitions.

**Tests.** `HiddenRecordTest` was marked. `SkippingTest.whicheverBitOfAnOffsetFlipsEachRecordIsReadOnceOrDeclared` no longer excuses one record.

**Cost.** A lone transaction's marker is named as a gap of one record.

**Limit.** Among transactions, [such a gap](bug-cover-129-commit-markers-pass-for-lost-records.md) still passes for a marker. The consumer gives the same records and offsets for both, so only a fetcher of our own could tell.
