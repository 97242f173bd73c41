# ops-50: nothing warns that a feed's certificate is about to expire

**Found by** a model tester, on release 0.5.0.

**How it showed.** The nodes' certificates were renewed, and a feed's was not. `status --check` passed a minute before the expiry, and after it.
The feed's open connections [went on](bug-ops-56-a-connection-outlasts-its-certificate.md) until a rolling restart. Then every report was refused, and every epoch was a gap.

**Cause.** `MonitoringRoutes` and its metric looked only at the node's own certificates.

**Fix.** A node names the clients that have called it in the last ten minutes with a certificate in its last 30 days, and those that called until they expired.
A handshake with a newer certificate clears that name, until another machine calls with the old one. The metric has `use="client"`, so the alert fires too.

**Tests.** `ExpiringCertificatesTest` and `ExpiringClientsTest`.

**Cost.** `status --check` fails until the client is renewed or revoked. A renewed feed of 0.5.0 is named until it reconnects.
