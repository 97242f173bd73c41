# cover-58: a restore forgets a silent partition

**Found by** a model tester, with a real broker.

**How it showed.** A partition was silent when the ledger was lost. Its town of 2,000 then read 0, and `complete: true`.

**Cause.** Only the ledger knew that the partition had ever had rows.

**Fix.** The feed says whether it has had records (`Account.used`). If the catalog lists a source that the ledger has never seen complete, each such partition is expected.

**Cost.** After a restore, a partition that is no longer written to reads `false` until `source retire`.

**Tests.** `PartitionsTest.andAfterTheLedgerIsLostUntilItsSourceIsRetired` and `GroupMemberTest`.
