# ops-55: `cert rotate` takes nodes with expired certificates for stopped ones

**Found by** a model tester, on release 0.5.0.

**How it showed.** With expired certificates, `cert rotate` succeeded while the cluster counted. It should have said "still runs". No closed answer changed.

**Cause.** `CertificateAdmin.rotate` took any node that gave no status for a stopped one, even if only the handshake failed.

**Fix.** A node whose port takes a connection counts as running. That holds for a paused one too.

**Test.** `ExpiringCertificatesTest.aRotationIsRefusedBesideARunningNodeWhoseCertificateHasExpired`.

**Cost.** Up to 2 s for each host that is gone. Another program on a node's port stops the rotation, which names the address.
