# ops-27: an old disk's revocations were thrown away

**Found by** the `t-ops` tester, a model.

**How it showed.** A key and a feed were revoked after the backup, and only one storage disk kept that. It returned after the restore, with later epochs. The key got 200, the feed was counted, and all was well.

**Cause.** The server gave its catalog up with its history within a second. The leader asks one server every 2 s, so it rarely saw it.

**Fix.** A server remembers each catalog that it replaces with one that revokes less, also across a restart, by the copy in `quarantine/`. It shows proxies that one until the live catalog has its revocations.

**Test.** `OldCatalogTest.itShowsProxiesItsRevocationsUntilTheLiveCatalogHasThem`.

**Cost.** None in formats or calls. The revocations come into force when the leader next asks that server.
