# core-75: ids that kept changing ended every proxy

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** Three proxies of 1 GB took 90% of their limit of reports. Then the feed gave each report a new id. Shedding began, and 30 s later all three had run out of direct memory.

**Cause.** The tables grow by a whole epoch's reports before any share applies. The scan that then shed them, and settled those that had run out, needed more memory than they did.

**Fix.** [One account of memory](one-account-of-memory.md). A tally that does not fit is undone and made again with half the share, and shed phones take no undo log.

**Tests.** `FullProxiesIT` fails on 0.7.0, though at its lost site already. Written after the fix: `OutOfRoomTest`, and `SameBytesTest`, which now stops scans at random steps for want of room, and holds the next scan to the same bytes.

**On real processes.** No proxy exited in the tester's script, and every epoch was countable within 3.9 s. Nor did one with heaps of 512 MB at 60% of the limit. Each is one run.

**Cost.** An epoch whose tally does not fit sheds more than it must.
