# ops-38: a backup kept an abandoned catalog

**Found by** the `t-ops` tester, a model.

**How it showed.** Two backups ended at the same epoch, with a place redrawn between them. The earlier was restored, and the cluster went on and was backed up into the later one's folder.
A restore of that applied the abandoned redraw to closed epochs: a count went from 285 to 53.

**Cause.** `backup` kept the higher of storage's catalog and the folder's.

**Fix.** It saves storage's, and refuses a folder whose catalog has a higher version. It can't tell whether the cluster gave that up, or has lost it and needs it back.

**Test.** `BackupCatalogTest`, which failed before.

**Cost.** After restoring an earlier backup, the next goes into that one's folder or a new one.
