# ops-36: a removed node can keep running, and a mended audit disk stays a problem

**Found by** the `t-ops` tester, a model. Neither lost data or changed an answer.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `node remove` was killed just after its last change. The node kept running, and a second `node remove` said "there is no node". | The command stops the node last, and knew only those in the catalog. | If the name is revoked and its folder is still in `nodes/`, a second run stops it and moves the folder. | `AdminClientTest.aRemovalThatWasCutShortIsFinishedByRunningItAgain` |
| After a full audit disk was mended, `status --check` failed until the next question. | Only a write cleared the problem, and only a question made one. | While there is a problem, the gateway writes, syncs and deletes 64 KiB beside the log each second. | `AuditLogTest.aMendedDiskIsNoProblemThoughNobodyAsks` |

**A regression,** found by the `v-core` tester, a model. The first fix read the node's certificate for its name, so a node with a damaged one could not be removed, and `down` failed too.
It now goes by the folder alone (`AdminClientTest.aNodeWhoseCertificateIsDamagedCanBeRemoved`, which failed before).
