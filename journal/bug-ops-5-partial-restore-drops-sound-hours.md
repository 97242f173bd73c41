# ops-5: `restore --partial` restored none of the sound hours

**Found by** the `backup` tester, a model.

**How it showed.** One bit was flipped in the backup's newest manifests. `--partial` said "The rest is restored", and brought back 0 of 3 sound hours. One bit in `index` spoiled the whole backup.

**Cause.** Only the newest manifest is signed, and each vouches for the one before. `Restore` stopped at the first that it could not read, and did not say what lay behind it.

**Fix.**

- The index and each hour's manifests are kept twice, so one damaged file costs nothing. The next `backup` mends it, and adds the copies to an older folder.
- If both are damaged, `--partial` fetches those manifests from storage, checks them by digest, and goes on.
- If storage lacks them too, it names every hour that it left out.

Going on by the index's list of hours was the other option. The index is not signed, and servers take only what the proxies' signature vouches for.

**Tests.** `BackupIT.threeLostDisksAreMadeGoodWhileTheClusterGoesOn` and `aGoodBackupOutlastsDamageMistakesAndOtherHistories`.

**Cost.** The manifests take twice their room. The first run into an older folder reads all of it back. The copies have the formats of their originals.
