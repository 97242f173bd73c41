# cover-121: the last phones of a returning feed were missed too little

**Found by** a model, which ran the feed faults of `PromisesIT` in virtual time: the checker's own load and rules, on `ProxyCluster`, with loops stalled at random for up to 250 ms.
Such a run takes 20 s of one core, where a real one takes 150 s of four. Five real runs had passed. Of 71 virtual runs of `stoppedFeeds…` 9 failed, and 2 of 15 of `aDeadFeeds…`.
That harness needs two modules' tests and a private constructor, so it is not in the repository.

**How it showed.** In the epoch or two in which a feed came back, its town's `coverage` was too high by 0.020 to 0.022. In two runs the town read `true` with 2.02 and 2.06% out.
The passing runs gave it away too: their worst errors were spread evenly from 0.007 up to the limit.

| Cause | Fix | Cost |
|---|---|---|
| 0.9% of the town was excused as switched off. The source was young, and its five samples of run-outs were 0, 62, 45, 3 and 9 phones: two of phones that it had heard only once, and the last from the fault's own first epoch. The usual number was 1 or 2, and 9 were excused in each epoch. | Among up to eight samples, those of the first three that are over three times the usual share are left out, and the lower median of the rest counts. | None was seen. |
| Missing phones show from about 160, which is 2% of the smallest area. When they did not show, a sender that had returned had no known ground, so nothing was `false`. | It stays watched while it lacks phones, as it is before they show. | Its phones are counted by tile for up to a carry longer. |
| If the town was `false` all the same, its `coverage` was 0.9999. | Where a sender lacks phones and some ground is short, the service area's held-back number shows from about 80. | Storage sees that number, and its shares, for losses of 100 to 160 phones too. |

**The checker asked too much of one area.** All the errors near 0.02 were of one polygon. It holds the town, and 1% of its phones are in districts beside it that lost nobody.
That was too few to make its tiles uneven, so the checker held it to 0.02. But a gateway gives it its ground's share of those districts, which is 2,300 phones where it has 100.
So its loss reads a fifth too low, until that could be 0.025 and the `coverage` is withheld. It is across the edge of a loss, where [the promise](../docs/promises.md) is 0.05.
An area with even tiles is now held to 0.05, in every epoch, if it has phones in a district that lost under a tenth of its share.
At first it counted as uneven, of which one in 20 may be off by any amount. A second model read the change, and found that looser than need be. The town's circle and district are still held to 0.02, and the circle's worst error had been 0.013.

**What lost.** The less of the last two samples, for a young source, ended the virtual failures too. But run-outs that come in batches have samples of 0 between them,
and two seeds of `RandomFeedsTest` got a `coverage` that was too low, or none. So they did if that applied only where it was under half the median.

Taking the phones that come back off those that run out would end the first cause at any age. But it changes what every night and airport is excused, and was too large a change for a release's last hours.

**Afterwards,** on the code of 24b344c5, all 276 virtual runs passed: 71 of `stoppedFeeds…`, 61 of its closed feed alone, 79 of a dead feed, 24 of a takeover and 41 of an overload.
About a fifth had other seeds' loads. The worst error inside an even loss was 0.013. They have no JSON feed, gateway or fault of a server.
All 15 real runs passed too, which were each test of `PromisesIT`, `FreshnessIT` and `PlantedBugsIT` at least once, mostly two at a time on four cores.

**Tests.** `LastPhonesTest`, all of which failed before. The second cause has only the virtual runs.
