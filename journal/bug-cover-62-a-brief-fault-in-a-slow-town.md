# cover-62: a brief fault of a large source hides a town's loss

**Found by** a model tester, on a real cluster.

**How it showed.** One feed had 110,000 phones that reported every 10 s, and a town of 8,500 that did so every 25 s. It crashed, and was back in 3 s. The town read 86%, and `complete: true`.

**Cause.** A hole or a stall was a fault only once 1% of the whole source's phones had run out. The town's were 0.9%.

**Fix.** Until then, the phones that run out in an interruption count against the ground where they were, as refused ones do (`Shortfall.addInterrupted`).
An area that lacks over 2% is `false`, with a coverage, and the rest stays `true`. It needs cluster version 6.

**Cost.** For a carry after a hole, a place where over 2% of the phones switch off reads `false` too. `source list` names no fault, since the source has none.

**Test.** `ThinLossesTest.aBriefFaultOfALargeSourceShowsInItsSlowTown` failed before, for a crash, a hole and a stall.
