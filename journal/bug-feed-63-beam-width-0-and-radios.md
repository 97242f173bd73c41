# feed-63: a beam width of 0 pointed north, and two radios were one cell

**Found by** a tester, a model. With azimuth 0 and width 0, none of 4,000 phones was counted south of the mast. And a GSM and a UMTS cell with the same numbers were both left out.

**Cause.** A width of 0 was read as none, and so as 120°. The radio was no part of the key.

**Fix.** A width of 0 means all around, unless `directionality` is 1. So does an `antenna_type` of `omni`. Where 0 only meant "not known", the circle errs on the wide side. For radios see [feed-61](bug-feed-61-the-wrong-cell.md).

**Test.** `CellNamesTest.aCellThatServesAllAroundIsNeverAsFineAsAFix`.

**Left.** Azimuth 0 with no width, and no other sign, is a sector to the north: a mast's first sector is written so too.
