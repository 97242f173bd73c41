# cover-38: a partition that stalls before its first row is not missed

**Found by** a model tester, with a real broker.

**How it showed.** An open transaction blocked two of six partitions from the start. 12,000 phones read 8,066, and `complete: true`.

**Cause.** The proxies judged a part's silence by its earlier rows. One that had none looked like an empty partition.

**Fix.** The feed says which it is. `Account.awaited` is set if a record has waited for 5 s, if the partition has no leader, or if the feed was started for that part alone.
Such a part is `silent` until its first row, and the source then settles for a carry. The tester's run now reads `false`.

**Tests.** `PartitionsTest` and `GroupMemberTest`.

**Cost.** A feed with a `--part` that never gets a row keeps its source incomplete. Feeds of 0.5.0 say nothing, and are judged as before.
