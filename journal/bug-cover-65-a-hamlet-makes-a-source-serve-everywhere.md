# cover-65: one source's fault makes far, healthy towns incomplete

**Found by** a model tester, on a real cluster, in two runs of three.

**How it showed.** A feed of 700 phones was killed. A healthy town with a source of its own, 39 km away, read `false` in some epochs, with a coverage of about 1.

**Cause.** The failing source had about 170 phones in tiles too thin to be part of its ground. The whole area and their district each count them with noise of their own.
When only the first count showed, they seemed to be scattered over all districts. In simulation, a hamlet of 145 did that to 3 sources of 40.
A further real run of the tester's load did not fail, but those phones showed in some of its epochs and not in others.

**A fix was undone.** To serve everywhere for such phones, a source needed as many more as two noisy counts can differ by, which is about 110. None of the 40 then failed.
But up to 270 scattered phones, and not 160, were then on no source's ground. Another model tester killed a source with 210 such phones, 2.6% of an area.
That area read `true` in 13 of 15 short epochs, in three runs, and without the fix in none. A wrong `true` is worse than a needless `false`.

**Test.** `ThinLossesTest.aHamletThatBarelyShowsDoesNotMakeItsSourceServeEverywhere` was expected to fail.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. A source has no stored ground any more. Its loss shows where its missing phones are.
