# ops-53: a renewed certificate with the wrong key stopped HTTPS

**Found by** a model tester, on release 0.5.0.

**How it showed.** `public.pem` was replaced by a new chain with the old key. Every handshake failed, while the warning to renew ended and `status --check` passed.

**Cause.** `PemKeyManager` never checked that the key belongs to the certificate.

**Fix.** It compares an RSA key's modulus, and signs and verifies with any other key. A file that fails is treated like one that can't be read: the old certificate stays in use, with its warning, and the log names the cause.

**Test.** `WrongKeyTest`.

**Cost.** One signature for each file that is read. A node with such a file refuses to start, and says why.
