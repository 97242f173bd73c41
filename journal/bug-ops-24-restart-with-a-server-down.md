# ops-24: with one of four servers dead, the other three never got ready after a restart

**Found by** the `operator3` tester, a model, from an earlier lead.

**How it showed.** Under the feed clock, the upgrade's restart of all storage, with one server dead, left every count at 503 until that server was back.

**Cause.** Servers that start together need three peers of four, in case two have old disks. On the wall clock a fresh epoch also does. The feed clock has no such thing.

**Fix.** Under the feed clock, a server that has heard a majority is ready once a proxy sends it a manifest. The leader sends the newest to one server every 2 s.

**Not chosen.** Asking for one peer fewer: two old disks would then hide an acknowledged epoch.

**Tests.** `ColdStartTest`, and `LostHistoryTest.underTheFeedClockEveryServerIsToldWhichManifestIsTheNewest`.

**Cost.** Under the feed clock, one more signature and call every 2 s. Older proxies send only new epochs, so during an upgrade the wait lasts until something is fed or the proxies are new.
