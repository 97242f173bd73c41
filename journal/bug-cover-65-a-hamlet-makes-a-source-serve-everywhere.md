# cover-65: one source's fault makes far, healthy towns incomplete

**Found by** a model tester, on a real cluster, in two runs of three.

**How it showed.** A feed of 700 phones was killed. A healthy town with a source of its own, 39 km away, read `false` in some epochs, with a coverage of about 1.

**Cause.** The failing source had about 170 phones in tiles too thin to be part of its ground. The whole area and their district each count them with noise of their own.
When only the first count showed, they seemed to be scattered over all districts. In simulation, a hamlet of 145 did that to 3 sources of 40.
A further real run of the tester's load did not fail, but those phones showed in some of its epochs and not in others.

**Fix.** To serve everywhere for such phones, a source needs as many more as two noisy counts can differ by, which is about 110 (`Patches.secondLook`). None of the 40 then failed.

**Cost.** Up to about 270 phones that show in no district are on no source's ground. It was 160.

**Test.** `ThinLossesTest.aHamletThatBarelyShowsDoesNotMakeItsSourceServeEverywhere` failed before.
