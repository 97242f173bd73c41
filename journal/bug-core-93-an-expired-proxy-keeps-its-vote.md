# core-93: a proxy whose certificate has expired keeps its vote

**Found** by a tester, which is a model, in three runs of three, and in one of the code from before [the work on speed](twice-the-phones.md).

Of three proxies, all but one had their certificates renewed, and that one's expired. Another was then paused. The leader kept its majority, epochs were still decided 45 s after the expiry, and the expired proxy went on getting the ledger.
With `cert revoke --old` in place of the expiry, the leader was gone within 6 s.

**Cause,** by reading. Only callers are checked, and the leader is the caller. `MemberClient.dropIfOutdated` drops a link on a revocation or on its own renewal, and not when the other end's certificate expires.

**Open.** No fix was tried, and no test shows it.
