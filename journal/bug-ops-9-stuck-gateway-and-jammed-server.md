# ops-9: a gateway never took another epoch, and a backup's files jammed a server

**Found by** the `backup` tester, a model.

## The gateway

**How it showed.** It was paused while storage lost its manifests. After the restore and `gap declare`, it answered 503 to everything later, until it was restarted.

**Cause.** No server had its newest manifest, so each said that it could not tell whether its own history went on from there. The gateway took that for a passing state, for ever.

**Fix.** A server that is ahead, and has been unsure for 5 s, counts as having left the gateway's history. When most have, the gateway starts anew, as after a restore.
Testing for a declared gap instead would have left it stuck until the operator acted, while a restarted gateway worked.

**Test.** `DeclaredGapTest.aGatewayWhoseNewestManifestWasLostWhileItWasPausedGoesOn`.

## The server

**How it showed.** The guide said to put an hour's files from a backup into `data/`. For an hour that was open at the backup, the server ignored the blocks, deleted its own log of manifests, and refused every new epoch of that hour.

**Cause.** In `data/`, a file `SPAN.manifests` means that the hour is whole. In a backup it does not.

**Fix.** The guide now says to use `restore`, which checks what it gives. A server that meets a later manifest of the same hour, in its log or from a proxy, puts such a file in the quarantine.
It still ignores a backup's block logs, so the tester's script, which copies them, still reports the hour as lost.

**Test.** `DamageTest.aBackupsManifestsOfAnOpenHourDoNotPassForTheWholeHour`.
