# est-50: an excluded crowd raises estimates far away

**Found by** a tester, a model. A town of 1,000 phones read 1,000 (918 to 1,005). Once 700 others stood on excluded ground 12 km away, it read 1,271 (931 to 1,529).
On a live cluster, a town of 2,000 went from 2,005 to 2,245, with `complete: true`. The ranges held the truth, but alerts and the manual go by the `value`.

**Likely cause.** The crowd is in the rest object, and [the estimate gives each tile up to its usual leftover](excluded-ground.md) from that. Both clusters had few such tiles; a large city was not measured.

It has no test yet.
