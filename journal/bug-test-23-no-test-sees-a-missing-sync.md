# test-23: no test can see a missing sync

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Open.**

**Cause.** A killed process leaves its writes in the page cache, so they outlive it with or without a sync. Power cuts were last tried on 0.3.0, and [the ledger's two later syncs](ledger.md) rest on reading.

**Test.** None: the missing test is the bug. It needs a disk layer that drops unsynced writes, under the ledger, storage and backups, and must be shown to catch a removed sync.
