# core-33: an epoch counted 98.9% of the phones, within the budget

**Found by** `chaos --seed 22 --duration 2m`. The check was wrong, and the cluster right.

**How it showed.** One of the run's last epochs counted 29,337 of the 29,653 phones that were on, where 99% are promised. A second run gave 29,313 of 29,616.

**Cause.** That run's record shows that the epoch was the second after every feed had closed. Such epochs used to be gaps, which the check skips. Since [core-19](bug-core-19-batches-leave-gaps.md) they count the phones
that are carried, while those are 99% of the last epoch's. The check went on calling the simulated phones on, though they no longer reported.

**Fix.** The share of phones is checked up to the last epoch in which the feeds sent, as it was before core-19. Later epochs are still held to exactly the phones that they must carry.

**Test.** Two in `CoverageCheckTest`: the same short epoch fails while the feeds send, and passes after they have closed.

**Cost.** None to the product, since only the checker changed.
