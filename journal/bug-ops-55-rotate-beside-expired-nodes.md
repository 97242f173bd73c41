# ops-55: `cert rotate` takes nodes with expired certificates for stopped ones

**Found by** a model tester, on release 0.5.0.

**How it showed.** With expired certificates, `cert rotate` succeeded while the cluster counted. It should have said "still runs". No closed answer changed.

**Cause.** `CertificateAdmin.rotate` takes any node that gives no status for a stopped one, even if only the handshake failed.

**It is open.** A node whose port takes a connection should count as running.

**Test.** `ExpiringCertificatesTest.aRotationIsRefusedBesideARunningNodeWhoseCertificateHasExpired` is expected to fail. It passes if the certificate has a day left.
