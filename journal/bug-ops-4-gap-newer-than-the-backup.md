# ops-4: after restoring a backup that is older than a gap, no emptied server refilled

**Found by** the `backup` tester, a model.

**How it showed.** Backup; later a gap is declared; later every disk is lost, and restored as the guide says. All was well until one disk was replaced. That server got none of the
restored history, and said for ever that it lacked manifests.

**Cause.** A restore keeps the newest catalog, so the gap's link named a manifest of the history that was lost. `ManifestChain.successor` took whichever began first, the gap or the
next manifest. The gap did, though the first manifest after the restore reached back over it to the backup's last.

**Fix.** A gap speaks only where the next manifest does not reach back over it. `reopen` also closes every declared gap now, since reports fed into one could never be read.

**Tests.** `DeclaredGapTest.aGapOfAHistoryThatARestoreGaveUpKeepsNoServerFromRefilling` fails without the fix. `ReconcilingTest.reopeningClosesEveryDeclaredGap`.

**Cost.** None. A cluster that is already in this state refills once its servers are upgraded.
