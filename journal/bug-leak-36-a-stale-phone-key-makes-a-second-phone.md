# leak-36: a stale phone key makes a second phone

**Found by** a model tester. 0.5.0 has it too. It is fixed.

**How it showed.** After `cert rotate`, one feed gets its new certificates but keeps its old `phone.pem`. Nothing refuses it or warns. Ten phones that two feeds send are counted as 20, and so reach k.

**Cause.** A feed hashes phones' names with its own key. Proxies see only the hashes, and nothing compared the keys.

**Fix.** A proxy states a fingerprint of its key as each link opens, as it does its parameters (`PhoneKeyCheck`). A feed or proxy with another key hangs up, and names `phone.pem`.
A proxy hashes JSON reports itself, so a stale one had the same fault. It now stops once most proxies differ from it, or it could lead a ledger whose members it can't call.

| Weighed | Why not |
|---|---|
| The certificate names its key | It needs no link, but misses every folder that 0.5.0 issued. |
| The key's plain SHA-256 | That is already the secret which names a proxy's note in shared memory. |

**Tests.** `StalePhoneKeyTest`. On a real cluster, the tester's second feed now exits with 1.

**Cost.** None that shows. A feed of 0.5.0 skips the new field, and says nothing of its key, so it is still accepted.
