# core-38: an old report that came as its epoch closed was lost to one proxy's fault

**Found by** [core-1](bug-core-1-a-thin-link-stops-counting.md)'s script, which still lost 2 to 4 of 2.6 million reports.

**How it showed.** They were `unavailable`. In the run that was kept, they were 32 and 34 s old, and were sent 0.7 s into the grace. A proxy that was paused just then lost such reports too.

**Cause.** A feed puts a late report into an epoch until 0.3 s before that closes, and takes 0.3 s to give up on a proxy. A report that misses its epoch goes into the next, but these were too old for that.

**Fix.** In the last second before an epoch closes, reports that are too old for the next get parcels of their own, which go through two proxies at once. Those are the shard's two holders, so nothing more is held.

**Options that lost.** Refusing them earlier as `late` loses more, with no fault. A shorter timeout leaves a thin link too little time, and makes every collection a detour.

**Test.** `SlowNodeTest.oldReportsThatComeAsTheirEpochClosesAreNotLostToOneProxy`. Three of its four cases failed before. The script then lost none of 2.7 million reports, in one run.

**Cost.** Those reports are sent twice, and the proxies' metric of received reports has them twice. By default they are at least 25 s old; with `carry` 0 they are all that come in that second. It was not measured.

**Under load.** The `v-record` tester, a model, once saw 54 reports end `unavailable` with a follower at 10 kB/s, while a tenth of the phones sent such reports. In virtual time that load lost 85 to 263 in 6 of 48 runs.
A feed has at most four batches under way to a proxy. The sound proxies' four were waiting for copies to the thin one, so an urgent parcel went only through that. It may now be in a fifth to eighth.
`SlowNodeTest.lastMomentReportsAreNotLostToAThinFollowerUnderLoad` has those six runs.

**The last 102.** One of 36 such runs still lost 102 reports. A trace of its batches showed why. They came in the first 100 ms after the epoch's end, and the feed's callers learn the time only at its next tick.
So they went into a usual parcel, which went one way, over a thin link that answered just often enough not to be given up.

The sender now decides, not the moment at which a row came. In the last second, each parcel that lacks a receipt and has a row too old for the next epoch goes two ways, once, even if it is already under way.
`SlowNodeTest.norAreThoseThatComeJustTooEarlyToGoTwoWays` failed before. Thirty seeds at each of 10, 20 and 40 kB/s then lost nothing. It was not run on real processes.

The real run also stored one phone fewer than its model, which was not followed up.

| Option | Why not |
|---|---|
| No limit on urgent batches, or fuller ones | Each alone still lost reports in one run. Fuller batches with the higher limit lost none in 48, but change how every feed packs its parcels. |
| Two ways for the last two seconds | With `carry` 0, that sends a tenth of all reports twice. |
| Give up any batch that is 0.3 s old in that second | A loaded cluster's batches all are. |
