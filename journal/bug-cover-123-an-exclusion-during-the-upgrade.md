# cover-123: an exclusion that begins during the upgrade leaves `complete` null

**Found by** [the loaded upgrade from 0.6.0](upgrade-to-0.7.0.md). **Fixed.** `checker/upgrade/live.py` met it, and retired the source.

**How it shows.** An exclusion began during the rolling restart, and emptied a hamlet. Its source read `fallen`, and `complete` was still `null` five minutes after `upgrade finish`. No count was wrong.
`source retire` ended it, after three epochs that read `false`.

**Cause.** [A town that empties in the upgrade](bug-cover-90-a-feed-that-dies-in-the-upgrade.md) is awaited, and that rule did not ask whether its ground is now excluded.

**Fix.** A town is no longer awaited once an exclusion begins that touches its tile, or covers its larger patch. One from before the upgrade goes for any exclusion that is in force.

**Test.** `UpgradesTest.butNotOneThatAnExclusionEmpties`.

**Cost.** If the exclusion has only a part of the tile, a lack in the other part is forgotten with it.
