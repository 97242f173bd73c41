# cover-124: with a carry under an epoch, a pause reads `true`

**Found by** a tester, a model, on real processes. **Fixed.** 0.6.0 said `false`, so it came with 0.7.0.

**How it showed.** 20,000 phones report once an epoch, under `carry: 0s`, or with `epoch: 60s` and the default carry. All rows of 13% of an epoch are lost. It read 17,399, `true`, with `coverage` 1.

**Cause.** A pause's doubt lasted one carry from its end, so it was over before its own epoch was judged.

**Fix.** It lasts at least to that epoch's end.

The same mistake had a second form. A pause that is still going on as the epoch ends was seen only in the next one. Under a longer carry that is soon enough, but here its phones are out already.
So under a carry of less than an epoch, the time after a sender's newest row is a pause like any other. That row may be one that came in the grace, so the tally's newest time counts too.

The tester's script then read `false` with no `coverage`. With no carry, a feed's first epoch had been taken for its usual number, though it had only the phones since the feed began.
All later ones seemed a surge, whose losses get no number. The usual number now waits for an epoch in which few phones are new.

**What lost.** Holding every sender to the epoch's end, in place of its middle. A feed that lags by a second would then never vouch, and its phones that switch off would all count as missing. That was reasoned, and not run.

**A regression, found by the next tester.** That second rule did just that: under 60 s epochs and the default carry, a feed that lagged a steady 3 s was `false` for good. The lag at the last epoch's end is now taken off the pause.

**Test.** `ShortCarryTest`, with a pause early, late and across the end, and with a steady lag.

**Cost.** None under a carry of an epoch or more. A pause of under 0.6 s beyond the usual is still not seen.
