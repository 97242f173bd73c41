# core-70: large questions got other keys' small counts refused

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** Three keys each asked four questions about a week and an area of 3,000 vertices. For 34 s another key's count of 20 minutes got 503, and all twelve large questions failed too.

**Cause.** Keys took turns only at a gateway. A storage server had one queue for sums, first come, first served. A large sum kept a worker to its end, even after its caller had given up.

**Fix.** `SumQueue` works a piece at a time. The turns go alternately to the sum with the least work left and to the oldest. A full queue refuses its largest sum, not the newest. From cluster version 8 a count says how long its caller waits, and no piece begins after that.

| Option that lost, on paper | Why |
|---|---|
| Turns by key | Storage would have to be told of keys, and one key's small count would still wait for its own large one. |
| A turn for each call in a ring | With fifty calls waiting, a small count would wait for fifty pieces. |
| The least work first, always | A stream of small counts would starve a large one. |

**Test.** `SumQueueTest`.

**Measured.** With the tester's script, on four cores that other runs shared, the small counts got 37 answers of 37. The twelve large questions still all got 503 after 34 s: together they are more than such servers can do in their time, and none is let finish first.


**Cost.** A large sum is handed to a worker once for each piece. A call that another server has already answered is still worked on until its time is up. Heat maps' tiles and predictions have queues of their own, which are still first come, first served.
