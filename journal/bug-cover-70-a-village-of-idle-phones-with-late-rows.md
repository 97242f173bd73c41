# cover-70: a village of idle phones with late rows reads `true` for an epoch

**Found by** giving `SmallSignsTest` its town of 100 phones again. It had been raised to 300 for [the last sender's rule](last-sender.md).

The phones report every 50 s under a carry of a minute, beside 800 busy ones of the same feed. All their rows turn two minutes late, or early.
In the first short epoch 10 phones are out, and the village reads `true`. From the next on it reads `false`.

**Cause.** Release 0.6.0 counted the phones whose rows were late, which are more than those that are out yet. Now a marked phone is missing only once it no longer stands, and the holdback hides so few.

**Fix.** The source's own count did show them, as over 1% of its phones, but nothing said where they were, and so no ground was flagged. Now its whole area is for that one epoch, if they are a greater share than its bad rows are.
The cost is one needless `false` in other sources' towns, unless the source has a declared area.

**Test.** `SmallSignsTest.evenInAVillage` failed before.
