# cover-56: three losses read complete, though the promises don't excuse them

**Found by** a model's [review of the changed promises](review-of-limits-for-0.6.0.md#the-changed-promises-and-checks), by reading. **Open.**

**How it shows.**

- A stopped unnamed run is forgotten once a later one brings 85% of its phones, or 75% under a long carry. The promise is 99% and 95%.
- Ground that phones reached since it was last noted is not expected, since noting is only sampled.
- A brief or small further run is forgotten even if it was killed.

**Cause.** Each came with, or was left by, a fix of `complete`. The list of losses that nobody can see had been widened to match; that is undone.

**Test.** None is marked.
