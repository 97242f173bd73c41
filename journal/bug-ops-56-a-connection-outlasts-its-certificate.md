# ops-56: an open connection outlasts its certificate

**Found by** a model tester, on release 0.5.0.

**How it showed.** A feed posted JSON over an open connection 20 s after its certificate had expired, and its reports were counted. A new connection got 403.

**Cause.** After the handshake, `HttpConnection` and `CallServer.prune` check only for revocation.

**It is open.** The check alone would cut off a feed that [nothing has warned](bug-ops-50-no-warning-of-a-feeds-certificate.md). An HTTP connection must also be closed, or a client that has renewed would get 403 on it for good.

**Test.** `ExpiringCertificatesTest.aConnectedFeedIsRefusedOnceItsCertificateHasExpired` is expected to fail. It shows the fault on a feed's binary connection; HTTP has no test.
