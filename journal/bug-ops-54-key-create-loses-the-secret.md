# ops-54: `key create` makes a key and never prints it

**Found by** a model tester, on release 0.5.0.

**How it showed.** One gateway of two was cut off from storage. `key create` failed after 30 s. The key existed, its secret was gone, and its name was taken for good.

**Cause.** `KeyAdmin.create` returns the secret only if the wait for the gateways succeeds.

**It is open.** Once the ledger has the key, the command should print the secret, and name the gateways that lack it.

**Test.** `LostSecretTest` is expected to fail. It passes if the second gateway hears of the key. It waits out the command's 30 s.
