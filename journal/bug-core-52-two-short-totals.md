# core-52: two short totals were never explained

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Open.**

**How it showed.** [Seed 42109](running-the-sources-checks.md), on starved cores, stored 66 phones fewer than the checker expected. [A run with a thin link](bug-core-38-no-time-for-a-detour.md) stored one too few.

**Cause.** Unknown. The first was put down to the checker taking 127 phones for sure whose only reports were `inaccurate`, but nobody named the phones.
Neither looks like [a lost table](bug-core-51-acknowledged-with-one-holder.md), which takes at least a 128th of all phones.

**Test.** None. The runs' records are gone. `chaos --seed 42109` was run three more times, on four cores that stalled for up to 4, 6 and 35 s. No total was short, and no promise was broken.
The thin link's run has not been repeated.
