# feed-35: `Feed.offer` deadlocked on a late report

**Found by** a model tester. A caller held its own lock around `offer`, its listener took the same lock, and 1% of the reports were late. Both threads hung after 11 s.

**Cause.** A report that was refused at once got its verdict on the caller's thread. To keep the listener's calls apart, that took the lock that the feed's loop held while it ran the listener.

**Fix.** Only the loop runs the listener, with no lock. `Refusals` wait for it, and 131,072 of them leave no room.
A `tryLock` with a queue behind it was rejected: `offer` would still run the listener, and so wait for whatever that waits for.

**Test.** `VerdictListenerTest`, whose two tests failed before.

**Cost.** A refusal's verdict comes just after the call, and takes one small object. A refused report on a closed feed now throws, as any other does.
`feed` needed to know which row was refused, so `sendIfTimely` gives that.

A listener still must not need a lock that is held around `send` or `close`, since those wait for verdicts. Its Javadoc says so.
