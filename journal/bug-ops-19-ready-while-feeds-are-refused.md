# ops-19: `status` was ready while feeds were refused

**Found by** the `nodes` and `operator1` testers, both models.

**How it showed.** Under the feed clock, with the proxies' disks lost, `ready` was true, and `feed` was refused until `reopen`.

**Cause.** The cluster was ready if its leader was, and a proxy that awaits `reopen` has started as far as it will.

**Fix.** The cluster is not ready while its leader awaits `reopen`, and the headline says so.

**Not chosen.** Calling the proxy itself not ready: `up` would wait for a command that comes after it.

**Test.** `AdminClientTest.aClusterThatAwaitsReopenIsNotReady`.

**Cost.** A script that waits for the cluster's `ready` before `reopen` must wait for the nodes' states.
