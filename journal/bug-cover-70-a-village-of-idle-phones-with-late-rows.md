# cover-70: a village of idle phones with late rows reads `true` for an epoch

**Found by** giving `SmallSignsTest` its town of 100 phones again. It had been raised to 300 for [the last sender's rule](last-sender.md).

The phones report every 50 s under a carry of a minute, beside 800 busy ones of the same feed. All their rows turn two minutes late, or early.
In the first short epoch 10 phones are out, and the village reads `true`. From the next on it reads `false`.

**Cause.** Release 0.6.0 counted the phones whose rows were late, which are more than those that are out yet. Now a marked phone is missing only once it no longer stands, and the holdback hides so few.

**Test.** `SmallSignsTest.evenInAVillage` is expected to fail.
