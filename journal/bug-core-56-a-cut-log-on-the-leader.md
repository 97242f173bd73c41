# core-56: a cut log file on the leader keeps a replaced proxy out

**Found by** a model tester, on release 0.5.0.

**How it showed.** After four changes of leader, the leader's oldest log file was cut to half. `status --scrub` said healthy. Another proxy was emptied, and stayed "catching up with the leader" until the leader happened to change: over six minutes, once.

**Cause.** `LogReplicator` takes a `RaftLogIOException` with no cause for a purged entry. Ratis's "Failed to load log entry" has no cause either. The files are checked only at a start.

**Fix.** A leader that can't read an entry which it has not purged starts again, whatever the exception's cause. The start sets its log aside, and the others refill it.

`status --scrub` now has each proxy read back its snapshot, its term and vote, and every entry since the snapshot (`LedgerScrub`). Ratis goes on writing meanwhile, so damage counts only if two readings agree and no file came or went.
The proxies are asked in turn, and the command stops at the first damage, so that only one is out of the ledger at a time.

**Tests.** `CutLogTest`. `LedgerScrubTest` damages or deletes each kind of file, and scrubs sound members without a pause through snapshots and elections.

**Cost.** A scrub reads each ledger once. A proxy of 0.5.0 is passed over.

**Two bugs of the first fix,** found by a model tester. With one proxy down, a scrub restarted a second for old damage, and counting stopped. Now the member restarts only if the others are a majority without it.
And `--json` printed nothing when there was damage. It now prints the status, and then fails.
