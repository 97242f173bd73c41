# leak-9: a token gave away its key, and Prometheus could create keys

**Found by** the developers, who are models: both halves were written down as known limits.

## The token

**How it showed.** A CAMARA token, even an expired one, was the API key encrypted under the key's hash. Every storage server has the
hashes, and storage is not trusted.

**Cause.** Gateways share only the catalog. To keep the catalog from making tokens, a token had to prove knowledge of the key, and the only
proof that a hash can check is the key itself.

**Fix.** The gateway signs the key's hash, the scopes and the expiry with its own TLS key, and puts its certificate in the header (`TokenSigner`).
Any gateway checks that against the cluster's authority, and takes only the role `gateway`. The encryption under the hash stays as the outer
layer, so a stranger's text fails at one AES call. Whoever has a hash can get past that, so signature checks have a rate limit of their own for
each key, and a good token is remembered.

| Weighed on paper | Why not |
|---|---|
| A second hash in the catalog, of a secret derived from the key | A new stored format; existing keys have none; and that secret would make tokens for ever |
| A signing secret for all gateways | A new secret to deal out to existing clusters |

**Cost.** A token has about 1,600 characters, not 290. Tokens from before the upgrade get 401, and during it old and new gateways refuse each other's.
A removed gateway's tokens end with it. A stolen gateway key, with the catalog, makes tokens until that gateway is removed; it could already read all
of storage. Someone who has the catalog and floods a gateway with forgeries can delay a key's *new* tokens there, but not the key or tokens in use.
The time of a check was not measured.

**Tests.** `TokenTest.aTokenAndTheCatalogDoNotGiveTheKey` failed before. `onlyAGatewayCanMakeAToken` and
`theCatalogCannotProlongATokenOrPassItToAnotherKey` replace `theCatalogAloneCannotMakeAToken`, which built the old form.

## Prometheus

**How it showed.** The guide said to give Prometheus an operator's folder, which can create keys, revoke operators and restore data.

**Cause.** `/metrics` holds exact totals, so it asked for a trusted role, and `operator` was the only one that fitted.

**Fix.** A role, `monitor`, that no call names. `throng cert add monitor NAME` writes its folder, which has no partner key and no shared key.
A feed's certificate would not do: it can send reports, and has the phone key.

**Tests.** `HttpTest` reads `/metrics` beyond loopback as a monitor. `CommandsIT.aMonitorsFolderHasNoOtherSecretAndChangesNothing` covers the
command. Neither could run before, as there was no such role.
