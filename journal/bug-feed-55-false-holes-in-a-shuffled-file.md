# feed-55: a sound file that was out of order had false holes

**Found by** a model tester, while 0.6.0 was made. It was in 0.5.0 too.

**How it showed.** An hour of riders was shuffled, and every row was counted. But 15 of 360 epochs said `complete: false`, so CAMARA had no data for that hour.
A file in order of arrival did the same if 0.5% of its clocks were a little fast.

**Cause.** A replay sent each epoch's rows in the file's order. The feed declares a leap in its newest time as a hole, and riders who switched off then bore it out.

**Fix.** `EpochBuffer` gives an epoch's rows in time order. Equal times keep the file's order, so the same report wins.

**Tests.** `EpochBufferTest` was written with the fix. In the tester's script, none of the 360 epochs is now incomplete.

**Cost.** Each epoch's rows are sorted.
