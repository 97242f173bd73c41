# cover-123: an exclusion that begins during the upgrade leaves `complete` null

**Found by** [the loaded upgrade from 0.6.0](upgrade-to-0.7.0.md). **It is open, and has no marked test.** `checker/upgrade/live.py` meets it, and retires the source.

**How it shows.** An exclusion began during the rolling restart, and emptied a hamlet. Its source read `fallen`, and `complete` was still `null` five minutes after `upgrade finish`. No count was wrong.
`source retire` ended it, after three epochs that read `false`.

**Cause.** It is inferred: [a town that empties in the upgrade](bug-cover-90-a-feed-that-dies-in-the-upgrade.md) is awaited, and that rule does not ask whether its ground is now excluded.
