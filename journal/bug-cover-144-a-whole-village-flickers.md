# cover-144: a village that has all its phones back can flicker `null`

**Found** by a model, in the seeded simulation of [cover-143](bug-cover-143-a-slight-lack-is-kept-nowhere.md). It shows without that fix too.

A run's successor lacked part of a village, and then had all of it again. Under 6 of 40 secrets the village still read `null` now and then. Under one it did so in 138 of 360 epochs, after an hour.

**Likely cause.** A town's wait goes by held-back numbers, and [no timer ends it](bug-cover-131-a-seen-lack-is-forgotten.md) any more. So noise can keep a small one under its number.

**Open.** No fix was tried, and no marked test shows it.
