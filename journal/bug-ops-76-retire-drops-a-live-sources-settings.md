# ops-76: `source retire` drops a live source's settings

**Found** by a tester, which is a model, when it tried the remedy for [a town that stays `null`](bug-cover-131-a-seen-lack-is-forgotten.md).

Retiring a source whose feed still ran made all its ground `false` for about 30 s. It came back as a new source, with `min-phones` 0 where that had been 15,000, and nothing said so.

**Cause.** Retiring removes the source from the catalog. Nothing else ends a town's wait.

**Open.** No fix was tried, and no test shows it.
