# core-18: a rolling restart lost rulings within their minute

**Found by** the `clients` tester, a model, with a wire client written from the manual.

**How it showed.** Two proxies were restarted in turn, with `status --check` passing between. 35 s after publication, 1,016 of 3,000 counted reports had no ruling on any proxy. The reports were counted, but a feed that asked that late got `unknown`.

**Cause.** Rulings were in their two holders' memory only, and nothing replaced a lost copy. They also expired 90 s after their decision, so after an outage of storage they lasted less than the promised minute from publication.

**Fix.** A proxy copies the rulings that it lacks of its own shards, in pages, as it does their tables (`RulingFetcher`). It is not well until it has. Rulings expire 90 s after publication.

Waiting until the rulings with one holder are a minute old would have made each step of a rolling restart a minute longer.

**Test.** `RulingsThroughRestartsTest`.

**Cost.** One more call between proxies, made only after a fault or a change of the proxies. Under the feed clock, only the rulings of the last 128 epochs are copied.
