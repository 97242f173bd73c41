# leak-15: one valid polygon ran a gateway out of memory

**Found by** the `t-clients` tester, a model, attacking the fix for [leak-3](bug-leak-3-one-key-stalls-a-gateway.md).

**How it showed.** A square with 3,300 triangular holes that share a corner, within every stated limit, ended a default gateway after a minute. As many slanted slivers side by side took 37 s of a worker.

**Cause.** Only crossings were counted, and only once a polygon had proved invalid. JTS's validation keeps an object for each two rings that touch, 11 million here.
It and the overlay also look at every two edges whose bounding boxes overlap, whether or not they meet.

**Fix.** Those pairs are what all of JTS's work goes by, so they are counted first, and an area with over a million gets 400.

**The first attempt** counted only pairs whose own boxes overlap. The `v-feed` tester, a model, then held a worker for over a minute with a square spiral: JTS compares the edges of any two stretches whose boxes overlap.
Now every pair that it hands over is counted, before and after rounding. Edges that rounding lays on each other count towards the limit of 2,000 for a clipped area too.

**Tests.** Four cases of `CrossingsTest`, which failed before. With the tester's script the question gets 400, also from a gateway with a 256 MB heap.

**Cost.** A new limit: about 600 holes at one corner, or 500 long slivers side by side. A ragged star of 3,600 rays passes, and one of 7,200 does not. Each area's edges are indexed once or twice more.
