# core-18: a rolling restart loses rulings within their minute

**Open.** No fix has been tried yet.

**Found by** the `clients` tester, a model, with a wire client written from the manual.

**How it shows.** Two proxies were restarted in turn, with `status --check` passing between. 35 s after publication, 1,016 of 3,000 counted reports had no ruling on any proxy. The reports are counted; only their verdicts are lost, and a feed that asks that late gets `unknown`.

**Cause.** Rulings are in their two holders' memory only. `RulingStore` calls the next fault safe 3 s after a decision, though a ruling is promised for a minute.

**What a fix needs.** Either a restarted proxy copies its shards' rulings as it does their tables, or the cluster is not well until the rulings that have one holder are a minute old. The second makes every rolling restart slower.

**Test.** `RulingsThroughRestartsTest`, which is expected to fail.
