# core-56: a cut log file on the leader keeps a replaced proxy out

**Found by** a model tester, on release 0.5.0.

**How it showed.** After four changes of leader, the leader's oldest log file was cut to half. `status --scrub` said healthy. Another proxy was emptied, and stayed "catching up with the leader" until the leader happened to change: over six minutes, once.

**Cause.** `LogReplicator` takes a `RaftLogIOException` with no cause for a purged entry. Ratis's "Failed to load log entry" has no cause either. The files are checked only at a start.

**It is open.**

**Test.** `CutLogTest` is expected to fail: in 25 s the leader neither refills the member nor sets its own log aside. It passes if the file is left whole.
