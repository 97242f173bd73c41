# cover-120: a light loss is now and then off by a little over 0.02

**Found by** a model, which [judged even losses under many secrets](bug-cover-60-thin-tiles-make-an-even-loss-uneven.md#what-that-left-and-a-wrong-answer-behind-it). **Open.**

**How it shows.** At an even loss of 10%, 0.2 to 0.5% of areas of 8,000 to 11,000 phones had a `coverage` that was off by over 0.02. The worst was 0.026, and 0.031 in the marked test, whose town is made for it.
Heavy losses in thin towns are off about as often. The areas of `chaos` were not: none of 29,000 that got a number was, at losses of 5 to 94%.

**Cause.** A tile's missing phones show from about 160. If another tile of its square shows, `Layer.spread` gives it the square's rest only if that is over 160 too.
So an area can lose up to that many in each square. Where many thin tiles are guessed, their noise adds up too.

**Why it is not fixed.** Sharing out every rest would put noise on sound tiles, and the same numbers decide `complete`. That needs the healthy lives measured again.

**Test.** `EvenLossTest.aLightLossAcrossTwoSquaresIsRightToo`.
