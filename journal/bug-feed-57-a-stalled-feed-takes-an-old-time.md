# feed-57: a feed that had stalled took an old time

**Found by** `OperationsIT`, `FreshnessIT` and `PromisesIT`, on starved cores. Sound reports were refused as `future`, and others were counted an epoch early. Release 0.6.0 has it too.
One such run of `FreshnessIT` also had an epoch that stored seven phones more than its verdicts explain. That was not traced.

**Cause.** After its loop has stalled, a feed forgets the cluster's time, and takes that of the next answer, which is as old as the link is slow.
[feed-32](bug-feed-32-punctual-reports-called-future.md) allowed for that in one of three places, and took a second off for a wait that such an answer does not have.
The first guess was an answer that had waited all through the stall. Those were already passed over.

| Option | Verdict |
|---|---|
| Use feed-32's leeway in all three places | It goes by the last answer alone, and may be a second short. |
| Add the last call's round trip | Most calls wait at the proxy for a second, so a healthy feed would hold early reports past 15 s. |
| **Keep the latest that the time can be** | Chosen. No answer is older than its question, or than the end of its wait. The earliest such limit wins, and fades as the time does. |

**Fix.** A report is `future`, or goes into the epoch before its own, only if that is right at the latest time too. Three cases in `LateReportsTest` failed before.

**Cost.** A fast clock has as much more leeway as a question takes to reach a proxy.
