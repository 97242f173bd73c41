# ops-56: an open connection outlasts its certificate

**Found by** a model tester, on release 0.5.0.

**How it showed.** A feed posted JSON over an open connection 20 s after its certificate had expired, and its reports were counted. A new connection got 403.

**Cause.** After the handshake, only revocation was checked.

**Fix.** Each call and HTTP request is checked for expiry, and its connection then closes. A caller gives up a link within 30 s of the server's expiry.
So that a timely renewal loses no call, a caller moves to new links within 30 s of it, and lets the old ones finish their calls.
In a certificate's last 30 days, an HTTP connection is closed after its first minute, with an answer.

**Tests.** `ExpiringCertificatesTest`, for calls, HTTP and a renewal.

**Cost.** A feed or gateway that misses its renewal stops at once, and not at its next reconnection. [`status` warns first](bug-ops-50-no-warning-of-a-feeds-certificate.md).
