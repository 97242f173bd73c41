# feed-57: a feed that has stalled can take an old time

**Open.** On starved cores, sound reports have been refused as `future`, and others were counted an epoch early.
`OperationsIT` and `FreshnessIT` each showed it once, while the machine's host took half of its CPU. `PromisesIT` showed it twice at a load of about 200, on the branch `complete`.
In each, the feed's clock was some seconds behind. The same run of `FreshnessIT` also had an epoch that stored seven phones more than its verdicts explain.

**Release 0.6.0 has it too.** In virtual time, with 2 s epochs, a feed was paused for 2.5 s on a link of 2.4 s each way. On both releases, 8 of 600 punctual reports were `future`. With no pause, none was.

**Likely cause, from reading.** After its loop has stalled, a feed forgets the cluster's time, and takes that of the next answer, which is as old as the link is slow.
`ProxyMetadata` knows how long an answer may have been held up, but `Sender.dispatch` and `FeedSession.early` don't allow for it.
The first guess was an answer that had waited all through the stall. Those are already passed over.

No fix has been tried.
