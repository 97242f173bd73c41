# est-22: a place that a crowd had left had about 100 visitors

**Found by** the `t-clients` tester, a model.

**How it showed.** 400 people left by 23:22, and nobody came. The hour from 23:24 read 100 (62 to 241) in most places, where `null` is right. At other times of day one answer in six did.

**Cause.** Where the ladder's inner number is blank, `VisitorWindow` guesses how many stayed. The guess is largest just after midnight, and added nothing to the range.

**Fix.** The range holds a blank standing for nobody, so such a window has too few.

**Test.** `PlaceVisitorsTest.aPlaceThatACrowdHasLeftHasTooFew`.

**Cost.** A few more windows of about 100 visitors are `null`.
