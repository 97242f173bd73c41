# cover-64: a dead feed of idle phones passes for replaced

**Found by** a model tester, on a real cluster.

**How it showed.** Under a carry of 330 s, one unnamed feed had 12,000 phones that reported every 10 s. Another had a town of 9,000 that did so every 264 s, and was killed.
The town read `complete: true` down to 59%, and then `null`.

**Causes.** Under a long carry, a stopped run is weighed by the phones that report. The town's were under 3% of those.

- The running mean of that number began at 0. It was still rising by about as much, which hid the lack.
- A lack of twice the square root was put down to chance, even if that was all that the run had sent.

**Fix.** A young source's mean is of its epochs so far. If fewer feeds run than before, and none began in the five minutes before the stop or since, the others must bring three quarters of the run's reports. Both need cluster version 6.

**Cost.** Under a long carry, if a small unnamed feed's phones go to a feed that has long run, chance or a night's fall can leave the source `false` until `source retire`.

**What remains.** The mean takes about 30 s to show the lack. An idle feed that dies within five minutes of another's start can still pass for replaced, as [the promises](../docs/promises.md#losses-that-nobody-can-see) say of a newer run with 95% of the reports.

**Tests.** `SuccessorsTest.soIsAFeedOfIdlePhonesBesideABusyOne` failed before. `unlessItIsDeployedOrTheBusyOneTakesItsPhones` holds the other half.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. A sender vouches only up to its newest row, so its idle phones are missing from the epoch in which they run out.
