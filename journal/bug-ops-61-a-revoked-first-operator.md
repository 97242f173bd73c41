# ops-61: revoking the first operator locked the cluster's folder out

**Found by** a model tester, who revoked `operator` from another operator's folder elsewhere, as after a laptop's theft.

**How it showed.** Every command on the cluster's folder then failed, though a good operator's folder lay in it.
After a theft of the disks and `cert rotate`, `restore --trust` cut itself off midway, and failed when it was run again.

| Cause | Fix |
|---|---|
| A command passed an operator over only if its own settings had the revocation. No node tells a revoked caller anything. | If the folder has several operators, the command takes the first that the nodes don't refuse (`OperatorChooser`). What it learns then goes into every folder. |
| `restore` gives storage the catalog before the blocks, and that catalog revoked the certificate in use. | It stops before the first change, and begins again as an operator that the catalog spares. With none, it says so. |

At first the quickest node's word decided. A model tester left a removed node running, which had not heard of the revocation, and five of five commands failed. Most of the nodes that answer or refuse now decide.

**Test.** `RevokedOperatorTest`, three of whose cases failed before their fixes. Only the tester's script, on a real cluster, covers the second start of `restore`.

**Cost.** With several operators in the cluster's folder, a command first waits for most proxies and storage servers to agree, or for up to 8 s if too many are silent. A `restore` that begins again checks the backup twice.
A first operator whose certificate has expired is passed over too, since the refusal is the same.
