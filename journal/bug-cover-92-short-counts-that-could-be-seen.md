# cover-92: short counts that more memory would show

**Found by** [a model's second review](second-review-of-the-last-senders-rule.md) of the last sender's rule, on real processes. **Fixed.**

**How it shows.** Each of these reads `complete: true`:

- A killed run's successor lacks part of a town, if that is outside the 128 fullest tiles, the carry is long, or the feed was away for five minutes. One lacked 60% of a town.
- A part keeps only a few of its phones. One kept 3%.
- The proxies and a source's only feed restart together, and the feed returns without a small town.

The manual lists them among the losses that nobody can see, and release 0.6.0 missed the ones that were tried too. But they are not true limits: the proxies' input differs from a healthy run's.

**Cause.** The judge remembers only the fullest tiles, and a fall only of a whole source. After lost tables it does not compare the ledger's fullest tiles with the new ones.

**Fix.** [A town is awaited until it has its number again](short-towns.md), and a fall is of a sender too. `ShortTownsTest` has each case. Eleven of its fourteen failed before.
