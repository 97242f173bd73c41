# core-94: a scrub can take a new term for damage

**Found** by `LedgerScrubTest.soundFilesPassWhileEntriesSnapshotsAndLeadersComeAndGo`, once, on a busy machine. It said that `raft-meta` lacked its term.

**Cause.** Ratis writes and syncs that file, and only then changes the term that it tells of. A scrub that read the file twice in between saw the same difference twice, and believed it.

**Fix.** The file may have a later term than the one in force. An earlier one, or none, is still damage.

**Test.** `LedgerScrubTest.aTermThatIsSavedButNotYetInForceIsNoDamage`.
