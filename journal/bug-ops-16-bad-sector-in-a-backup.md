# ops-16: one bad sector made a backup useless

**Found by** the `operator` tester, a model.

**How it showed.** One segment of a backup gave a read error. `restore --partial` and `backup --verify` both stopped with "Input/output error", and named no file.

**Cause.** `BackupSpan.ifSound` took only a missing file or a bad checksum for damage.

**Fix.** Any read error is damage, except a refused permission. `backup` writes a log with such an error anew before it adds to it, since nothing behind the sector could be read.

**Test.** `BackupIT.aGoodBackupOutlastsDamageMistakesAndOtherHistories` has a segment that can't be read. No test covers the log.

**Cost.** A passing read error makes `backup` fetch that file again.
