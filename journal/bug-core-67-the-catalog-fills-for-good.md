# core-67: revoked keys filled the catalog for good

**Found by** a tester, which is a model, on release 0.7.0. The developers, also models, had noted the same of zonings.

**How it showed.** After 27 keys with a town's outline were made and revoked, `exclusion add`, `key create`, `place add` and `set retention` all failed, and no command made room. 2,083 exclusions did the same, and so would four detailed zonings. `status` said "All is well".
A second tester found that each change of one flow place stored all of them again: with 99,900, the seventh was refused.

**Cause.** Everything shared 4 MiB, and nothing ever left. [The reserves](bug-ops-57-a-full-catalog-refuses-revocations.md) were open to keys too.

**Fix,** from cluster version 8.

- A revoked key keeps its name, hash and origins. `upgrade finish` takes the scope from those that were revoked before, and fits in any catalog. A proxy refuses a change that makes a revoked key good again, since it would have no scope.
- There are three accounts (`CatalogRoom`): 4 MiB for exclusions, 1 MiB for nodes, revocations and settings, and 4 MiB for places, keys and zones. Each has the two reserves.
- A change of flow places lists only the runs of ids that differ. A whole list of 0.7.0 can be dropped as an outline can, once it has expired or if another of the same slot replaced it.
- New places go into a sheet when the catalog has no room for them.
- When a change is short of room, the command first [drops the outlines that no kept epoch needs](dropping-old-outlines.md).
- A refusal names its account and the remedy, and `status` notes an account that is nine tenths full.
- Comparing two catalogs' exclusions took quadratic time. It uses a set.

| Option that lost, on paper | Why |
|---|---|
| Delete a revoked key | A restore would bring it back. |
| One limit, with a floor for each kind | Keys would still take most of what exclusions may have. |
| Compress the catalog | It gains a constant factor, and the ledger and every node hold it whole. |

**Tests.** `RevokedKeyRoomTest`, which fails without the fix, `CatalogRoomTest` and `OldOutlinesTest`.

**Measured.** The tester's script makes and revokes 28 keys, and every later command succeeds.
In another run, release 0.7.0 filled a catalog with zonings and keys, to 4.46 MB. After a rolling upgrade, `zone add` left 0.65 MB, and a closed answer had its bytes.
Keys and 2,000 exclusions then took it to 7.9 MB, with storage on its default heap. A setting, a revocation, a restart of all nodes and a backup still worked. So did a restore of the backup that 0.7.0 had made, onto empty disks.
With 99,900 flow places, one more stop adds about 350 bytes, where it added 590,000.


**Cost.** Storage takes a catalog of 12 MiB, up from 5.5. `key list` shows no scope for a revoked key; the audit trail has it.

**What still only grows.** A revoked key keeps about 170 bytes, and a dropped exclusion about 190. So a cluster can have had some 24,000 keys and 22,000 exclusions. A `set` of k, carry, retention or the service area takes about 350 bytes of the settings' account. Exclusions whose epochs are still kept can fill their own account, and then only a shorter retention frees it.
