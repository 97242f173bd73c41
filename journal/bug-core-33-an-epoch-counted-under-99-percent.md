# core-33: an epoch counted 98.9% of the phones, within the budget

**Open. The cause is not known, and no fix has been tried.** Found by `chaos --seed 22 --duration 2m`, once, on `360a987` and four cores. It was not run again.

**How it showed.** One epoch counted 29,337 of the 29,653 phones that were on, where 99% are promised. No other check failed.

**What is known.** The epoch was among the run's last, and began 5 s after the recovery from a flapping proxy. A site had been cut off 20 s before it, and every proxy had returned with an old disk 45 s before.

**Test.** None yet: real processes interleave anew, so the seed may not show it again.
