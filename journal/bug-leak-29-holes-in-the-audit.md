# leak-29: holes in the audit

Fixed for partners' requests. Open for the operators' trail.

**Found by** the `privacy` tester, a model, and from the journal.

| How it showed | Cause | Fix |
|---|---|---|
| A second, equal watch got four events and had one line, with no window. | Only the watch that worked an event out was logged. | The cache keeps the event's window and bounds, and each watch logs them. |
| Lines and `unlogged` covered 137 of 200 refusals. | The count waited for the key's next line. | Each write ends with a line for every key that has such a count. |
| A full disk or queue lost lines, and rotation dropped a busy key's. | Only a metric counted the first two, and nothing the last. | They join that count, or the count of the key's oldest line. |
| A wrong path or method was in no line or count. | The router answered 404 and 405 by itself. | It tells the pipeline, which logs them as refusals. Their path and body are left out, since either may hold a key. |

**Tests.** `KeysTest.aWrongPathOrMethodIsAuditedWithoutWhatTheCallerWrote`, `WatchTest.eachOfTwoEqualWatchesHasItsEventsAudited`, `KeysTest.theLastRefusalsOfABurstAreCountedInTheAudit` and `AuditLogTest.everyRequestHasALineOrIsCountedThroughAFullDiskAndRotation`.

**Cost.** Equal watches fill the log faster. A count is in memory until the disk takes it, so a gateway that stops with a full disk loses it.

**What is left.** About 5,000 changes by one operator push everybody else's out of the catalog's trail. A share for each operator would mend that, but restores compare catalogs by their trails, so it is a rule that all proxies must change together. It was not tried.
`AuditTrailTest.oneOperatorsManyChangesDoNotEraseAnothers` is expected to fail.
