# ops-49: a rotation voided backups

**Found by** a model tester, who followed the manual after a theft of every disk.

**How it showed.** After `cert rotate`, `restore` said that the backup "is not signed with this cluster's publishing key". In the other order, no proxy became ready.
Under the feed clock, a backup made after `reopen` was voided too.

**Cause.** The old key stays good up to an epoch and a catalog version, and the command guessed both. It took the version from its folder, which `backup` left behind,
and a source's first report is enough to raise it. It took the epoch from `--after`, and `reopen` signs a gap past that. Nothing could mend a wrong guess.

**Fix.**

1. The folder knows what it backed up. `backup` brings it up to date, and `restore` gives it the backup's catalog. They and `reopen` note the last epoch, in `last-epoch`.
   The rotation goes by every operator's folder in the cluster's.
2. Some guesses still fall short: the backup was made from another folder, or 0.5.0 rotated. That is the same input as a thief's forgery, so the operator decides.
   `restore` prints how the catalog differs, worked out from the catalogs and not from the forgeable audit trail. With `--trust` and the fingerprint of those bytes, it signs them with the current key.
3. In storage, a catalog of the current key outranks a retired key's of any version. Otherwise one that was given up could keep gateways waiting.

| Option that lost, on paper | Why |
|---|---|
| Always sign a backup anew | A thief who can write to the backup could add a partner's key or a node. |
| No bound on the old key | A thief with one server could forge new epochs. |
| Raise the bound afterwards | It is in every node's `publisher.pem`, and it admits forgeries up to the new bound. |
| A bare `--trust` | The bytes could change between the listing and the second run. |

**Tests.** `RandomDisastersIT` draws changes, backups, losses, rotations and restores from two folders. `OldCatalogTest.aRetiredKeysCatalogYieldsToTheCurrentKeysWhateverItsVersion` holds step 3.

**Cost.** One more file in an operator's folder, which older releases ignore. `backup` ends with a `status`. A restore with `--trust` needs the authority.

## A change after the backup, in a folder elsewhere

**Found by** a model tester, who tried to break the fix.

**How it showed.** After a theft and a rotation, `restore` from the operator's folder that made the last change refused "a catalog that has changed nothing".
The command that it printed, run from the cluster's folder, exited with 0 and restored the backup's older catalog. A new key then got 401, and `set k=50 retention=400d` was lost,
while that operator's `status` still announced it.

**Cause.** The signed catalog is only in the operator's folder, and the authority only in the cluster's.

**Fix.** The printed `--trust` names that folder after an `@`, so one restore reads both. `status` shows the proxies' catalog, and not its folder's.

**An option that lost, on paper.** Refusing a fingerprint that names nothing would end the silence, but not keep the changes, and a restore could not be run twice.

**Test.** `RestoreAfterRotationTest`.

**Cost.** If the two folders are on different machines, the operator copies one over.

## A voter that the restored catalog had removed

**Found by** a model tester. The proxies' settings were copied out before the restore, so their empty ledgers waited for a voter that was gone.

**Cause.** An empty log always began with the members in the settings.

**Fix.** If one of those voters is revoked, it begins with the proxies of the catalog that storage shows (`Founders`).

**Test.** `MembershipTest.emptyDisksWaitForNoVoterThatStorageShowsRemoved`.

**Cost.** Such a member goes to its gate twice.
