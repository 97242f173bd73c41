# core-11: a passing read error deleted the ledger's open segment

**Found by** the `reading` tester, as a lead, and shown by the `nodes` tester. Both are models.

**How it showed.** The three proxies started while their open segments belonged to another user. All three files were deleted, and no status said so.
With the permission mended, the cluster refused feeds until `reopen`.

**Cause.** To survive a torn write, the open segment was read with Ratis's `WARN_AND_RETURN`, which takes any `IOException` for the end of the log.
A file that could not be opened had no entries, and an empty segment is deleted. Ratis's own load had the same policy, and cuts the file where reading stopped.
A closed segment that could not be opened was set aside as damaged, because Ratis throws `FileNotFoundException`, which is no `FileSystemException`.

**Fix.** Ratis now reads strictly, and `LogSegments` alone cuts a segment: only if the disk gives the whole file, and the same entry is bad at a second reading.
A file that can't be opened stops the member, with its name in `status`, until it can. A file that opens but gives read errors is tried for a minute, and only
then set aside as a bad sector; it is not deleted.

**An attempt that failed.** Strict reading alone: Ratis also deletes an open segment as it lists them, if `File.length` gives 0, as it does on any error. So every file is read first.

**Test.** `LedgerDamageTest.aLogThatNoMemberCanReadForAWhileIsKept`. The minute of read errors has no test.

**Cost.** The log is read twice more at a start. A member with a bad sector rejoins a minute later than it did.
