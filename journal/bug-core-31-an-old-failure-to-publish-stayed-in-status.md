# core-31: an old failure to publish stayed in `status`

**Found by** the `core4` tester, a model.

**How it showed.** In a healthy replay, a follower said "can't publish: the ledger has moved on" for over 50 s.

**Cause.** A proxy forgot its last failure only when it next published something itself, which a follower may never do. It showed that failure whenever any epoch was waiting to be published.

**Fix.** A failure belongs to the epoch that was oldest when it came, and shows only while that one is unpublished.

**Test.** `PublishingProblemTest`.

**Cost.** None.
