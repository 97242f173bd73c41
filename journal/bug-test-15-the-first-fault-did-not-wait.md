# test-15: a run's first fault did not wait for a healthy cluster

**Found by** a run of a planted bug on a saturated machine. Its first finding was six epochs of unknown coverage within the budget, which that bug could not cause.

**How it showed.** `chaos --seed 1 --duration 10s --faults pause --within-budget`, with no plant, lost phone tables in 2 of 5 runs on three cores, and in 3 of 7 on two.
One had exactly six unknown epochs, since the run ended in the seventh. Each also broke other promises, as up to 38% of the carried phones were forgotten. `checker/planted/run` prints only one finding.

**Cause.** Two faults, of which the machine made one. A cold proxy that is short of CPU is passed over as slow, or its parcels don't come within 700 ms. Its shards then have
[one holder until their tables are copied](bug-core-21-decided-with-one-holder.md), and `status --check` fails. In a build with more logging, a standby still lacked 27 tables when another proxy was paused, and the next epoch was sealed without 26.
So coverage was rightly unknown. The next fault may come only once `status --check` passes, and `chaos` waited for that before every round but the first.

**Fix.** It waits before the first too, and the run's duration starts then. No check has changed.

**Test.** Only a starved run shows it. Since the fix, tables were lost in 0 of 6 runs on three cores, and in 1 of 4 on two.

**Left.** A starved proxy can still be passed over between the wait and the strike. On two cores, where freshness fails too, the checker raised another false alarm, which would need an allowance and so stays.
If the load is late with its first epoch, the second has many new phones, and a loss in it makes coverage unknown though it kept nobody out.

**Cost.** None to the product. The loss itself was the product's, and is [mended](bug-core-6-a-slow-leader-makes-counts-late.md#tables-lost-among-cold-proxies) since.

**It broke one planted bug's run.** With `P1-acknowledge-before-storing` the cluster is never healthy, so the new wait ended the run after 120 s. `chaos` failed, but for availability, and never checked P1.
`checker/planted/run` therefore reported it as missed. Now the wait's end is a finding, the run has no faults, and its record is checked as usual. That run takes two minutes longer than the others.
