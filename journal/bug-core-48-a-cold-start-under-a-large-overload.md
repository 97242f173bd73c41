# core-48: a cluster that starts under a large overload is late for minutes

**Found by** [the benchmark of 100 million phones](overload.md#at-100-million-phones), with the servers on eight cores, in one run. **It is open.**

**How it shows.** The cluster could keep up about 17 million reports an epoch, and was offered 82. It took the first two epochs nearly whole, and verdicts came up to 102 s late.
Six later epochs were cut to 7 to 10 million, and the eighteenth was still 28 s late. With the leader killed meanwhile, 2% of the reports were `unavailable`, and 81% of the counts got 503, probably because the newest epoch was over a minute old.

**Cause.** A proxy has no limit until it has timed a tally, and the epoch in hand is never cut. Why the second was not cut either is not known, since the logs were not kept.
A first tally now has 10 s before it overruns, where it had 5. And the pace times only scans, so time in fetching parcels or in the cloak lowers nothing.

**To try.** Time a scan of made-up phones as the proxy starts, for a first limit. Or cut the epoch in hand once its first tasks show that it will take several epochs.

**Test.** None is marked. `ScarceCoresTest`'s cold start passes, since only scans take time there.
