# leak-33: listed phones were taken by a stale list

**Found by** the `privacy` tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart, ten phones that a cut had lost were counted. | A start took any `# end`, such as that of the first of two joined lists. | No name may follow the last one. |
| A proxy that woke from a pause counted a phone that was listed 5 s before. | A list stood until a poll replaced it. | It stands for a second from the last look at the file (`ListLease`). |
| After `set json-opt-out`, such a proxy used no list. | It went by its own catalog. | Each request already hears the other proxies. It waits until this one has their catalog's version. |
| With a bad line among three million, a new name was taken for 33 s. | The old list stood for six failed readings. | The first failure ends the lease, and that file is not read again. |

The lease also covers a paused `feed`, and a reading that hangs. Without it, a feed's senders wait. A JSON request waits for a second, and then gets 503.

Holding reports during every reading was rejected: a long list that is always being appended to would stop the feed for good. So a reading prolongs the lease while it gets further, but revives none.

**Tests.** `OptOutListTest`, from `aFirstListThatLooksCutOffIsRefused` on, and `OptOutsTest.aProxyThatMissedAChangeTakesNothingByItsOldList`.

**Cost.** A name that is appended after `# end` needs another `# end` before the next start. Reports wait while the file is missing or faulty. Each report reads the clock.

**What can't be seen.** Two joined lists that are cut exactly after the first one's `# end` are the same bytes as that first list.
