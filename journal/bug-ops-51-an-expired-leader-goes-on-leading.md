# ops-51: a leader whose certificate had expired went on leading

**Found by** a model tester, on release 0.5.0.

**How it showed.** The ledger's leader missed a renewal. Counting went on, but `key revoke`, `key create` and `cert revoke --old` each failed after 30 s. The key that was to be revoked still got answers.

**Cause.** `CallerInterceptor` checked a certificate's dates only as a call began. So the leader's open streams held off an election, while nobody could open a connection to it.

**Fix.** Each message is checked for expiry, as it was for revocation. The streams end, and the other voters elect one of themselves.

**Test.** `ExpiredLeaderTest`. Without the fix, no other member led within a minute.

**Cost.** A leader that was renewed, and still has a stream from before, must dial again when the old certificate expires.

A second tester found a larger cost. All certificates of a new cluster end together, and sealing now stops at that moment: a renewal that was 90 s late cost 28,800 reports and 17 epochs of 2 s.
Release 0.5.0 lost none, since it ran on over its open streams until one broke. `cert renew` alone ends the stop.
