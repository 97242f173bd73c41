# ops-60: a feed couldn't connect after a restore

**Found by** a developer, a model, while 0.6.0 was made. No release had it.

**How it showed.** A cluster was put back to before an exclusion and a proxy's removal, and an operator's folder handed both on. A new `feed` then exited with "the proxies don't answer".
The exclusion played no part. It took only the removal, and a command that brought the feed's `settings.json` up to date.

**Cause.** Since [leak-27](bug-leak-27-a-restore-undoes-privacy-records.md)'s fix, the proxies leave a removed proxy out of the list that feeds get, though their catalog still has it.
A feed took a list other than its settings' only from a later version of the catalog. So with the very same version, it believed nobody.
A proxy that restarted with those settings refused all JSON for the same reason.

**Fix.** Within one version, a feed also takes a list that only leaves proxies out (`ProxyMembership`). That needs the same voices as any list, and a thief could always claim a later version.

| Option that lost, on paper | Why |
|---|---|
| The feed reads the removal from its settings | From version 6, a feed's settings have no audit trail. Proxies of 0.5.0 also go on listing that proxy. |
| The proxies claim a later version | A feed would then pass over the true catalog of that version. |

**Tests.** `RevocationTest.aFeedWithTheNewestSettingsCountsWithoutItToo` and `andSoDoesJsonAtAProxyThatHasRestartedWithThem`. Both fail without the fix.

**Left.** A feed of 0.5.0 has the old rule. With such settings it connects only once the catalog has changed again, as it does when the proxy is removed.
