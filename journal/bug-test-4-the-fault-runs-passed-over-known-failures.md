# test-4: CI's fault runs passed over known failures

**Found by** a model that read the tests and the journal for the list of known bugs.

**How it showed.** CI was green while `chaos` failed on slow links and rolling restarts, and the benchmarks' page credited `PromisesIT` with an overload that it never ran.

**Cause.** `PromisesIT` has 2 s epochs and allows 15 s, so a fault could take 13 s where users, with 10 s epochs, have 5. It left out five kinds of fault, and `chaos` had no slow or thin link on a follower.

**Fix.** `PromisesIT` runs `dead-feed` and `overload`. `FreshnessIT` holds 10 s epochs to 15 s through `slow-link`, `slow-follower`, `thin-follower`, `kills-in-turn`, `rolling-restart` and `quick-succession`.
It is a class of its own so that it can run beside `PromisesIT`. Its first run measured 11.5 and 11.6 s.

**What the new cases found.** The overload case failed at once, on [feed-19](bug-feed-19-shed-report-names-the-wrong-epoch.md).

**Cost.** `FreshnessIT` takes about seven minutes.
