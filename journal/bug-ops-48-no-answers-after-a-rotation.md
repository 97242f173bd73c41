# ops-48: after a rotation, closed windows get 503

**Found by** [a model tester](checking-the-scan-by-address.md). It is open.

**How it shows.** Until the proxies are ready, a gateway answers nothing, though storage has every epoch.

**Cause.** A gateway believes only the current key, and the proxies sign the newest manifest anew only once they run.
If the ledger is lost too, they take the old key's newest manifest from storage, so a thief with most servers could pass off a false past.

**Not tried.** Having `status` note the newest manifest's digest, as two proxies give it, and `cert rotate` sign that one.

**Test.** `StolenSigningKeyTest.afterARotationClosedWindowsNeedNoProxy` is expected to fail.
