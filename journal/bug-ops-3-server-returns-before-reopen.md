# ops-3: a server returned before `reopen`, and the cluster never counted again

**Found by** the `backup` tester, a model.

**How it showed.** One storage server kept its disk through a disaster, and came back after `restore` and before `reopen`. From then on every server refused every manifest. No
restart or command helped.

**Cause.** Its later manifests descend from the backup's last, so the others took them. The proxies had asked storage before that, and `reopen` put its gap on top of the backup's
last manifest. The ledger was then on a fork that was *ahead* of storage, and it only ever went on from a *later* manifest.

**Fix.** Two parts.

1. `reopen` asks storage afresh, and returns only once storage has its gap.
2. Asking again leaves a race, and the wall clock has no `reopen`. So the ledger can now give way. While publishing stands still, the leader asks every server. If most hold manifests that are
   after its last published one and are not its own, it goes on from those. The releases that it drops were never acknowledged, and their epochs become a gap, as after `node recover`.

Making `reopen` wait for every server was the other option. It would keep a cluster closed for one dead machine, and do nothing under the wall clock.

If the two histories split the servers evenly, neither can win. `status` says so, as before.

**Tests.** `ReconcilingTest.reopeningGoesOnFromEpochsThatAServerHasBroughtBack` and `aLedgerGivesUpAReleaseThatMostOfStorageCanNeverTake`.

**Cost.** `reopen` takes up to a second more. The ledger's entry `Resume` has the same bytes, and now also applies in place of unpublished releases.
