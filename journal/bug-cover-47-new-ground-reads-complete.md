# cover-47: newly served ground reads complete

**Found by** two model testers, on real clusters.

**How it showed.** After `exclusion remove` or `set bbox`, towns of 9,000 read as few as 124, and `complete: true`. After a shorter `carry`, one epoch read 7,072 of 20,000, and `true`.

**Cause.** Only a source's own faults made it settle. Here the feeds were sound, and the operator's change had dropped the reports.

**Fix.** `NewGround` finds in the catalog the tiles whose ground has been served for less than a carry. They are incomplete, with no coverage. It stores nothing.
Making every source settle lost, since under an hour's carry that blanks the whole country for an hour.
A shorter carry that lets 2% of a source's phones run out is `carry-too-short` at once.

**Test.** `EvidenceTest`.

**Cost.** Those tiles, and areas that touch them, are incomplete for a whole carry even if their phones report sooner.
A manifest states nothing finer than a tile, so `EvidenceTest.butNotTheGroundBesideIt` is expected to fail, and the checker waives whole tiles.
