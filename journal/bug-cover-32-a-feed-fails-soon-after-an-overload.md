# cover-32: no `coverage` for a feed that fails within a long carry of an overload

**Found by** `chaos --network`, in [its first run with an overload](an-hours-carry.md#the-fault-run). A [reviewer](review-of-tests-and-quick-forecasts.md), a model, listed it as a bug, and did not run it again.

**How it shows.** Under a carry of a minute, a producer died while a surge's phones still stood. `coverage` was `null`, where a number is promised.
The same run read 0.12 for a true 0.69 as a surge ended, much like [cover-30](bug-cover-30-coverage-after-a-surge-on-a-faulty-source.md).

**Why it is open.** Only the run changed. Under a long carry, `FeedFaults` now outwaits the surge, and `CheckedWorkload` gives its source a `min-phones` that it can't reach.
The promises allow the next fault as soon as all is well.

**What is left.** Take both out, and trace what fails. Then mend it, or show two runs that the proxies can't tell apart. No test is marked for it yet.
