# leak-36: a stale phone key makes a second phone

**Found by** a model tester. 0.5.0 has it too. It is open.

**How it shows.** After `cert rotate`, one feed gets its new certificates but keeps its old `phone.pem`. Nothing refuses it or warns. Ten phones that two feeds send are counted as 20, and so reach k.

**Cause.** A feed hashes phones' names with its own key. Proxies see only the hashes, and nothing compares the keys.

**Test.** `StalePhoneKeyTest`, expected to fail.

**Not tried.** A proxy could state a digest of its key as a link opens, as it does its parameters. Or the certificate could name the key that it was issued with.
