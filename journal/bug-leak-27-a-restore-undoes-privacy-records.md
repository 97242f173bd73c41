# leak-27: a restore undid an opt-out list, an exclusion or a revocation

**Found by** two model testers. The developers, also models, had listed the parts that are still open.

**How it showed.** After `restore` and `cert rotate`, a revoked key got 200 and an excluded clinic was counted. After a restore alone, 100 opted-out phones were counted,
even once the folder that had set their list showed it.

| Cause | Fix | Test |
|---|---|---|
| Proxies passed over a retired key's catalog, and went on with older settings. They passed over epochs after its bound too. | They wait until the operator [takes it](bug-ops-49-a-rotation-voids-backups.md) or gives it up. A confirmation is deleted once used. | `RotationTest` |
| Any list beat another catalog's, however old. | The later choice holds. From version 6 the catalog states its time; before, the audit trail has it. | `OptOutChoiceTest` |
| Five places asked only about revocations when they compared two catalogs. | All use `Catalog.protectsMoreThan`. | Only their revocations are tested |
| A command on the cluster's folder overwrote a second operator's folder there, with its records. | Every operator's records there are handed on, and kept until then. | `ChangesTest` |
| `status` handed nothing on while a proxy was down. | One ready proxy is enough. | `ChangesTest` |

**Options that lost, on paper.** Taking a retired key's revocations unasked lets a thief cut every feed off for good. The trail alone can't order lists: handing one on writes a new line, so it would outrank a later list in another folder.

**Cost.** The catalog's part `jsonOptOutChosen`. A thief with the old key and a storage server can make the proxies wait for the operator, at the first start after a rotation or a lost ledger.

## Still open

| Part | Test, expected to fail |
|---|---|
| An exclusion that comes back after counting has begun holds only from the next five-minute slot. | `PrivacyRecordsTest.oneThatComesBackHoldsAfterTheEpochsThatAreOpen` |
| While the restored catalog is of version 5, the opt-out list that is handed on first beats a later one in another folder. | `OptOutChoiceTest.soDoesOneThatWasBroughtBackToABackupOfVersionFive` |
| A removed node comes back until it is removed again. Cutting it off at once could stop the cluster; doing so only where it can be spared was not tried. | `RevocationTest.aServerThatCanBeSparedStaysRevoked` |
| A record that is only in a folder elsewhere is not in force until a command is run from there. Until then the cluster has the same input as if it had never been made. | None |
| A disk with a retired key's catalog returns after the cluster has gone on. `status` names its records, which may be a thief's, and does not apply them. | None |
| A restore from a stale folder brings back [abandoned keys and nodes](bug-ops-34-a-folder-keeps-abandoned-changes.md). | None |

A folder's own audit lines are not handed on, since proxies take no operator's word for the trail. The trail shows the handing on.

A model tester found the case of version 5, with a backup by 0.5.0 and `status` from two folders: 100 of 100 listed phones were counted, and none in the other order.
Handing a list on writes a line in the trail, and `OptOutChoice.timeIn` takes that line's time for the time of choosing. Version 5 has no part for the true time. No fix was tried.

## The fix took in another cluster's records

**Found by** a model tester, before any release had it.

**How it showed.** A staging cluster's operator folder was kept in production's folder. A plain `status` revoked production's `feed` for good, and added staging's exclusion.

**Cause.** Any folder with an operator's certificate counted as this cluster's. The same mistake let a command act as that operator, and stopped `cert rotate` midway.

**Fix.** `ClusterFolder.clients` leaves out a folder whose first publishing key is another's. The authority would not do, since a rotation replaces it.

**Test.** `ForeignFolderTest`.

**Cost.** A command reads each client's `publisher.pem`.
