# leak-29: holes in the audit

Fixed.

**Found by** the `privacy` tester, a model, and from the journal.

| How it showed | Cause | Fix |
|---|---|---|
| A second, equal watch got four events and had one line, with no window. | Only the watch that worked an event out was logged. | The cache keeps the event's window and bounds, and each watch logs them. |
| Lines and `unlogged` covered 137 of 200 refusals. | The count waited for the key's next line. | Each write ends with a line for every key that has such a count. |
| A full disk or queue lost lines, and rotation dropped a busy key's. | Only a metric counted the first two, and nothing the last. | They join that count, or the count of the key's oldest line. |
| A wrong path or method was in no line or count. | The router answered 404 and 405 by itself. | It tells the pipeline, which logs them as refusals. Their path and body are left out, since either may hold a key. |

**Tests.** `KeysTest.aWrongPathOrMethodIsAuditedWithoutWhatTheCallerWrote`, `WatchTest.eachOfTwoEqualWatchesHasItsEventsAudited`, `KeysTest.theLastRefusalsOfABurstAreCountedInTheAudit` and `AuditLogTest.everyRequestHasALineOrIsCountedThroughAFullDiskAndRotation`.

**Cost.** Equal watches fill the log faster. A count is in memory until the disk takes it, so a gateway that stops with a full disk loses it.

## The operators' trail

About 5,000 changes by one operator pushed everybody else's out of the catalog's trail, since the oldest line went first. Now the operator with the most bytes loses its oldest line, in a catalog that is full of places too.
Restores merge trails, so two rules could undo each other's work. The new one therefore waits for version 6.

A fixed share for each operator was weighed. It wastes the room of a cluster with one operator.

**Tests.** `AuditTrailTest.oneOperatorsManyChangesDoNotEraseAnothers`, and `operatorsShareTheTrailOnlyOnceAllProxiesKnowThatRule`, which also checks that a merge comes to rest.

**Cost.** A full trail reaches back further for a quiet operator than for a busy one. An operator can still push out its own oldest changes, as in any trail of bounded size.
