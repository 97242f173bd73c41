# feed-57: a feed that has stalled can take an old time

**Open.** On starved cores, sound reports have been refused as `future`, and others were counted an epoch early.
`OperationsIT` and `FreshnessIT` each showed it once, while the machine's host took half of its CPU. `PromisesIT` showed it twice at a load of about 200, on the branch `complete`.
In each, the feed's clock was some seconds behind. The same run of `FreshnessIT` also had an epoch that stored seven phones more than its verdicts explain.

**Likely cause, from reading.** After its loop has stalled, a feed forgets the cluster's time, and takes that of the next answer (`ProxyMetadata`).
That answer may have waited in a socket all through the stall. The next one mends the time, up to a second later. Release 0.6.0 has the same code, and was not tried.

No fix has been tried. After a stall, a feed could take the time only from a call that it began since.
