# core-69: one flipped bit in a backup's sheet left a cluster that could not count

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** Every disk was lost, and one of the backup's seven sheets was damaged. After `restore --partial`, no proxy or gateway became ready. `place retire`, `place list` and `backup` all failed, and no command gave the sheet up.

**Cause.** A backup kept each sheet once. Places load all or not at all, and a proxy waited for a missing sheet for ever.

**Fix.**

- A backup keeps each sheet twice, and mends one copy from the other.
- Any command that learns of new places also keeps their sheets in its folder. Before, only `status` and changes did.
- `throng place give-up` lists a sheet in the catalog's `lostSheets`. Every proxy and storage server must answer, and must say that it lacks the sheet after reading its own back. The sheet's places then vanish, the others keep their ids, and stamps don't change. `dump` gives their rows by number, and flows leave them out.
- [Nodes mend sheets from each other, and gateways answer without one](bug-core-68-only-the-leader-supplied-sheets.md).

Proxies don't go on without a sheet by themselves. One that has it would count other places than one that lacks it, and their tallies are added up.

**Test.** `BackupIT.aBackupKeepsSheetsTwiceAndOneThatIsLostCanBeGivenUp`. With the tester's script, no answer is lost.
That test broke the first form of the fix: a proxy that was waiting for the sheet looked at no later catalog, so it never learned that it had been given up. `SheetSupplyTest` now has that case.

**Cost.** Up to 96 MiB more in a backup. Giving up needs cluster version 8. A name that is added again has no history, and if only its earlier drawing was lost, that time is answered as for an area.
