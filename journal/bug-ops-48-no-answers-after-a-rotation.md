# ops-48: after a rotation, closed windows get 503

**Found by** [a model tester](checking-the-scan-by-address.md). It is open.

**How it shows.** Until the proxies are ready, a gateway answers nothing, though storage has every epoch.

**Cause.** A gateway believes only the current key, and the proxies sign the newest manifest anew only once they run.
If the ledger is lost too, they take the old key's newest manifest from storage, so a thief with most servers could pass off a false past.

**Two attempts failed.** Each changed what the gateway believes, and ran against real storage servers in virtual time, with no proxy. Six epochs were published, and the keys rotated.

| The gateway also believes | The operator saw the last epoch | One more came before the stop | A thief added that one |
|---|---|---|---|
| Nothing, as now | 503 | 503 | 503 |
| The old key up to the rotation, where most servers agree | 200 | 200 | **200, for the forged epoch** |
| The one manifest that the operator saw | 200 | **503** | 503 |

The last two columns are one run: the gateway is shown the same bytes, and only the ledger knows who made them. Under the wall clock, epochs go on until the proxies stop, so that is the usual case.
No rule can answer the last window in one and refuse it in the other.

**Not built: the earlier windows.** [The review](review-of-limits-for-0.6.0.md) is right that this twin does not cover them. A gateway could answer up to a manifest that the operator saw. That is no small change:

- No folder has such a manifest. `publisher.pem` and `last-epoch` keep only an epoch's number, and a thief can sign another past that ends before it. So each operator would have to store a digest, and a rotation give it to each gateway.
- The gateway could believe no catalog from storage, and would take partners' keys from its settings. A key that another folder revoked would get answers again, where today it gets none.
- It would refuse the newest window, so it could not say that it is ready. A load balancer would send it nothing.

A rotation stops every node, so what is lost is the time between the gateways' start and the proxies'.

**Test.** `StolenSigningKeyTest.afterARotationClosedWindowsNeedNoProxy` is expected to fail.
`anEpochThatAThiefAddedBeforeTheRotationIsNotAnswered` is its twin.
