# core-75: ids that kept changing ended every proxy

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** Three proxies of 1 GB took 90% of their limit of reports. Then the feed gave each report a new id. Shedding began, and 30 s later all three had run out of direct memory.

**Cause.** The tables grow by a whole epoch's reports before any share applies. The scan that then shed them, and settled those that had run out, needed more memory than they did.

**Fix.** [One account of memory](one-account-of-memory.md). A tally that does not fit is undone and made again with half the share, and shed phones take no undo log.

**Tests.** `FullProxiesIT` fails on 0.7.0, though at its lost site already. Written after the fix: `OutOfRoomTest`, and `SameBytesTest`, which now stops scans at random steps for want of room, and holds the next scan to the same bytes.

**On real processes.** No proxy exited in the tester's script, and every epoch was countable within 3.9 s. Nor did one with heaps of 512 MB at 60% of the limit. Each is one run.

**Cost.** An epoch whose tally does not fit sheds more than it must.

## The fix shed a load within the limits

A new tester, also a model, found this (core-90) before any release had it. With 161 places in three nested levels and no flows, a replay at 70% of the limit had 703,864 of 1,691,142 rows refused. Release 0.7.0 counts them all.

The fix reserved 144 bytes of heap for every change of a visit: a record, a sighting, a trail and two rows of counts. That is right for a phone alone in its place, with flows, which was the load that had crashed. But a row is a place's, a trail is a phone's, and only flows have sightings or trails.
Now each is counted for itself: 32 bytes a record, twice each row, 24 a sighting and 40 a trail. A phone alone in its place takes 152, and one in three crowded places takes 96 where it took 432.

`VisitorMemoryTest` has both ends, and its nested places failed first, with and without flows. The tester's replay now counts every row. Before the cluster has version 8 there are no sightings, so nothing is reserved for flows' open visits, as in 0.7.0.

The crash's load was run again for 80 s: proxies of 256 MB, 20,000 flow places, and new ids at three times the limit. No proxy exited, but the margin is thinner: of each proxy's last 20 full collections, the worst left 217 MB of 243, against 182 with the flat charge.
With the 161 nested places as flow places it was 214 MB. Each is one run on a busy machine, and the two with 20,000 places were started differently.
