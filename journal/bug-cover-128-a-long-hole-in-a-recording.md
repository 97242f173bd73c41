# cover-128: a long hole in a recording is not missing

**Found by** a tester, a model, on real processes. **Fixed.**

**How it showed.** Phones report every 20 s for ten minutes, and a tenth lack four minutes. 23 of 24 short epochs read `true`. With a hole of two minutes, all read `false`.

**Cause.** [Only a phone with rows enough to stand throughout was marked](bug-feed-53-a-spell-of-wrong-clocks-reads-complete.md), so that phones which report seldom still get `carry-too-short`. The hole itself made these pass for such phones.

**Fix.** A phone is also marked if it is *steady*: its steps of up to a carry add up to more than a carry for each longer one, however long that is.
Counting the steps would not do, since a network's events come in bursts of a few seconds. They are summed in the order of reading, and again in that of time, for a shuffled file.

**Test.** `SilencesTest.butNotThoseWithOneLongHole`.

**Cost.** 24 bytes for each phone that is followed. In a shuffled file, a hole that begins within a carry of a phone's first row still goes by its number of rows.
