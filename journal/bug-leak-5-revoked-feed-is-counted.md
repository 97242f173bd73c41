# leak-5: a revoked feed's JSON reports were counted

**Found by** the `nodes` tester, a model.

**How it showed.** A proxy that had just restarted with old settings, or whose ledger was stopped by a full disk, took a revoked feed's reports.

**Cause.** `/v1/reports` was outside `CallAdmission`, and passes reports on under the proxy's own certificate. A proxy without a ledger asked storage for the catalog only as it started.

**Fix.** One rule for both routes, `CallAdmission.closedToFeeds`. JSON is checked against it, and against the revocations, once its body has arrived.
A proxy without a ledger asks storage every 2 s, and refuses feeds if it has heard neither for 10 s.

The same mistake was in the feeds' `progress` call, which a starting proxy took from anyone. Under the feed clock it could close epochs. Such a call can now make time wait, but not move it.

**Tests.** Four cases in `RevocationTest`, whose names begin with `aProxyWithoutALedger`, `aProxyThatNobodyCanTell` and `aProxyThatHasYetToLearn`.

**Cost.** With both the ledger and most of storage down for over 10 s, proxies refuse reports that they used to queue. A proxy without a ledger learns of a revocation up to 2 s late.

## A proxy that is cut off from both

It takes feeds until its 10 s run out, and `cert revoke` returned before that. Nothing can tell such a proxy sooner, so the command now waits 15 s if any proxy does not answer: the lease, and the time to notice that the ledger is gone.
`AdminClientTest.aRevocationOutlastsTheLeaseOfAProxyThatDoesNotAnswer` failed before the fix. A shorter lease was rejected, since every election would then refuse reports.

## A proxy that was paused

A tester, a model, paused a proxy through the whole revocation. On waking, its ledger member had not yet noticed that it was behind, which renewed the lease: 90 reports were counted, in 2 of 4 runs.
After a pause that is longer than the lease, `RevocationLease` now takes only storage's word for 5 s, and the proxy asks at once. An answer counts from when it was asked for, since it may have waited through the pause.
`RevocationTest.aProxyThatWakesDoesNotAtOnceTakeItsLedgersWord` failed before the fix. Such a proxy takes feeds one call to storage later.
