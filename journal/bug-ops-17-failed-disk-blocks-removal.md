# ops-17: a node whose disk had failed could not be removed, even with `--force`

**Found by** the `operator1` tester, a model.

**How it showed.** With a node's disk read-only, `node remove --force` exited 1 after 30 s, and left the node in, draining.

**Cause.** `remove` drained whatever answered. A drain waits for the node to take the new catalog, which this one could not write.

**Fix.** `--force` does not drain a node that is not ready, and goes on if the node stops being ready as it drains: an idle one finds its disk bad only then. Without `--force`, the error names it.

**Not changed.** `cert revoke` still exits 1 while such a node answers without the new catalog. That is true: the node would still accept the certificate. Stop or remove it.

**Test.** `AdminClientTest.forceRemovesAServerThatAnswersButCanTakeNoCatalog`.

**Cost.** With `--force`, a node that is only starting is removed as a dead one would be.
