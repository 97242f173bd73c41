# ops-54: `key create` makes a key and never prints it

**Found by** a model tester, on release 0.5.0.

**How it showed.** One gateway of two was cut off from storage. `key create` failed after 30 s. The key existed, its secret was gone, and its name was taken for good.

**Cause.** `KeyAdmin.create` returned the secret only if the wait for the gateways succeeded. `cert add operator` had the same mistake.

**Fix.** Once the ledger has the key, `key create` prints it, names the gateways that lack it, and exits with 0. `cert add` writes the folder before it waits.

**Test.** `LostSecretTest`. It waits out the command's 30 s.

**Cost.** A new key can get 401 from a gateway that the command has named.
