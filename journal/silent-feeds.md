# Noticing that the feeds have stopped

## The problem

With every feed stopped, empty epochs are still published on time. `status` said "All is well", and the one alert needed a 2-minute
rate to fall to zero and stay there for 2 minutes more.

## Options

| Option | Why not, or why |
|---|---|
| A shorter window on the rate of verdicts | A rate needs two scrapes in its window, and the counter moves with the leader. It does nothing for `status`. |
| Each proxy's time since its last report | A restart sets it back, and a proxy that no feed uses looks silent. |
| One empty epoch | It would page 10 s sooner, and also for a feed's restart that lost one epoch. |
| **20 s of empty epochs at the end of the ledger's decisions** | The same on every proxy, through restarts and elections, with no new state. |

A report at the very start of an epoch is the worst case: the second empty epoch is decided about 32 s later. A 10 s scrape and a 5 s evaluation make that 47 s.

The manual tells an operator to wait for "All is well" before any feed exists, so a cluster that has never been fed must be healthy. To know
"never" for good would take a new field in the ledger's state. The ledger already keeps 128 decisions, so a new cluster gets that long, 21 minutes, and the
slower alert still covers it. `up` does not wait for this problem to pass, since feeds start after it. The feed clock stops with its feeds, so it has no such problem.

`promtool test rules deploy/alerts-test.yaml` tests the alert rules.
