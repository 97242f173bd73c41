# ops-50: nothing warns that a feed's certificate is about to expire

**Found by** a model tester, on release 0.5.0.

**How it showed.** The nodes' certificates were renewed, and a feed's was not. `status --check` passed a minute before the expiry, and after it.
The feed's open connections [went on](bug-ops-56-a-connection-outlasts-its-certificate.md) until a rolling restart. Then every report was refused, and every epoch was a gap.

**Cause.** `MonitoringRoutes` and its metric look only at the node's own certificates, though each link knows when its caller's expires.

**It is open.** A node could name the connected caller whose certificate ends first. That must not blame a caller that has renewed, and still has an old connection.

**Test.** `ExpiringCertificatesTest.statusWarnsOfAConnectedFeedWhoseCertificateEndsTomorrow` is expected to fail.
