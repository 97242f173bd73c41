# leak-2: a revoked key worked again

**Found by** the `backup` tester (two ways) and the `leads` tester (one), both models.

**How it showed.** A key went from 403 back to 200:

1. on a gateway that ran while storage was put back from older copies;
2. after a server returned with the higher catalog of a history that a restore had given up;
3. after `node recover` committed a change that had never been confirmed, with the same version as the revocation.

**Cause.** Catalogs were compared by version alone, which means nothing once two have grown apart from one.

**Fix.** Revocations only add up (`Revocations`), wherever a catalog is taken:

| Where | Rule |
|---|---|
| `NodeServer`, `ManifestFollower` | Keep all that any catalog has revoked. A gateway reads every server's catalog, so the majority that it waits for at its start includes each confirmed revocation. |
| `WriteHandler` | A server takes from a peer no catalog that revokes less than its own. |
| `CatalogArbiter` | Of catalogs that have grown apart, the ledger goes on with the one that more servers hold, above both versions, with the revocations of both. The leader keeps asking, since an old disk can return at any time. |
| `LedgerReconciler` | A catalog that only the settings have is published. |
| `AdminClient` | A command hands on revocations that only its folder has. |

Options that lost:

- *Ignore a catalog that does not follow the ledger's.* In case 3 it is the ledger's that is wrong. And in case 2 gateways would stay on the higher version, deaf to later changes.
- *Chain catalogs by digest.* It needs a new format, and still says only that two differ, not what to do.
- *Fold in revoked nodes too.* An abandoned history may have removed proxies that the live one needs. They stay, and `status` asks for their removal.

A revocation that no node, folder or backup has any more can't be known.

**Tests.** `RevocationTest`, two cases in the gateway's `RestoreTest`, and `AdminClientTest.aRevocationThatOnlyTheOperatorsFolderStillHasIsHandedOn`.

**Cost.** The leader makes one more call to storage every 2 s. A starting gateway reads the catalog from every server. Changes in the losing catalog, other than revocations, are dropped.
