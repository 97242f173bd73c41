# ops-11: after a timely renewal, one dead leader stopped the cluster

**Found by** the `reading` tester, as a lead, and shown by the `nodes` tester, as a leader that `node drain` could not move. The `operator1` tester
then showed the worse effect. All three are models.

**How it showed.** Every proxy had led once. `cert renew` ran in time, with no restart, the old certificates expired, and `status` was healthy.
The leader was killed, and no other was elected until it came back: 4,400 of 5,600 reports were lost.

**Cause.** A TLS connection keeps the certificate of its handshake, and `CallerInterceptor` checks that one again at each call. The leader's open streams
carried on, so nothing showed. But every new call on an old connection, a vote among them, was refused as `PERMISSION_DENIED`,
and callers dialled again only when a peer was unreachable. The other calls between nodes, and HTTPS, check the dates in the handshake alone.

**Fix.** A member replaces all its connections as soon as its own certificate is renewed, so that an election finds them good. It also replaces any on which
it is refused. That covers a member that is still at its gate, or that sees the renewal only after the expiry.

**Not chosen.** Leaving the dates out of the check at each call: an expired key could then vote for as long as it kept a connection open.

**Test.** `RenewalTest`. Revoking the old certificates' name stands for their expiry, so that the test waits for no clock.

**Cost.** One handshake with each member at a renewal. An append that is being forwarded at that moment fails, and is sent again.
