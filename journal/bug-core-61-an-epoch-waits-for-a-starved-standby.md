# core-61: an epoch waits for a starved standby's tables

**Found by** a run of 200 million phones on [separate machines](where-the-time-goes.md#the-second-round), once, with no fault but the hosts'. **It is open, and has no marked test.**

**How it showed.** One epoch was countable after 47.8 s, and the next seven after 45 to 8 s. Nothing was lost or shed, and the cluster caught up by itself. The proxies' scan threads were idle meanwhile.

**Cause, as far as the logs show.** The hosts of two proxies, in two sites, took about four of their eight cores. Both were late with an epoch, and its decision gave some shards new standbys, among them those two.
No epoch is sealed while a table that only one site has is being rebuilt ([core-51](bug-core-51-acknowledged-with-one-holder.md)), and that wait has no bound. The roll call was repeated for 37 s, which nothing else explains; no log line names the wait.
One of the two fetched 700 MB of tables in that time, at 9 to 25 MB/s. The other completed no part of a table.

[core-58](bug-core-58-a-short-pause-stops-sealing.md) cured this for a holder that pauses once, since that one catches up from the parcels. It does not help if the new standby is as slow as the old.

**What to try.**

- A table's copy starts again from its first piece whenever its source is silent for 700 ms. It could go on from where it was.
- A proxy whose tallies were lately late should be the last choice for a new standby.
- A rebuild that outlasts the epoch's slack could count as its proxy's failure, as scans that are 30 s behind do. That brings core-51 back for such a proxy, so `status` must fail meanwhile.
