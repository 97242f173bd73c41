# ops-48: after a rotation, closed windows get 503

**Found by** [a model tester](checking-the-scan-by-address.md). It is open.

**How it shows.** Until the proxies are ready, a gateway answers nothing, though storage has every epoch.

**Cause.** A gateway believes only the current key, and the proxies sign the newest manifest anew only once they run.
If the ledger is lost too, they take the old key's newest manifest from storage, so a thief with most servers could pass off a false past.

**Options weighed on paper.** None was built.

| Option | Why not |
|---|---|
| Believe the old key where most servers agree | A thief with that key and most of storage gives a gateway the same input, and could forge the past or add a partner's key. |
| `status` notes the newest manifest, and `cert rotate` signs it | The gateway needs the newest catalog too, for its revocations. The rotating folder may lack that, which is [leak-27](bug-leak-27-a-restore-undoes-privacy-records.md), and only the proxies can tell. |

A rotation stops every node, so what is lost is the time between the gateways' start and the proxies'.

**Test.** `StolenSigningKeyTest.afterARotationClosedWindowsNeedNoProxy` is expected to fail.
