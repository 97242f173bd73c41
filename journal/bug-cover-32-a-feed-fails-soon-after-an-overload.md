# cover-32: no `coverage` for a feed that fails within a long carry of an overload

**Found by** `chaos --network`, in [its first run with an overload](an-hours-carry.md#the-fault-run). A [reviewer](review-of-tests-and-quick-forecasts.md), a model, listed it as a bug, and did not run it again.

**How it shows.** Under a carry of a minute, a producer died while a surge's phones still stood. `coverage` was `null`, where a number is promised.
The same run read 0.12 for a true 0.69 as a surge ended, much like [cover-30](bug-cover-30-coverage-after-a-surge-on-a-faulty-source.md).

At first only the run changed: it outwaited the surge, and gave its source a `min-phones` that it could not reach. Both changes are gone.

**Cause.** The tables forget shed phones that run out, so any shedding ended their word on where a loss is. One part of several may be a town, so its loss was not even either.
And the surge's source had gained more phones than this one lost, which passed for a takeover. A long carry only made that last longer.

**Fix.** Shedding goes by the phones' hashes, so the absent phones that the tables do keep are a fair sample. It is scaled up to the loss, by a weight between those of the share that is admitted now and the least since the baseline.
A takeover leaves too few absent phones for that, and still gives `null`. In `AfterASurgeTest` a producer dies during and after a surge, and each town is right to 0.02 in every epoch.
The 0.12 for 0.69 was [cover-30](bug-cover-30-coverage-after-a-surge-on-a-faulty-source.md).

**Cost.** The holdback's noise is scaled up too.
