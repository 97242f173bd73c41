# ops-21: "All is well" with half of storage in one site

**Found by** the `operator3` tester, a model.

**How it showed.** Proxies were in sites a, b and c, and storage servers in a, b, c and a. `status --check` passed. Site a was lost, and nothing was published.

**Cause.** [ops-6](bug-ops-6-well-when-the-next-fault-stops-it.md) looked only at the voters' sites.

**Fix.** Where the ledger outlives any site, `status` names each server of a site whose loss would leave too few. `init` refuses such a file (`ClusterFileTest`). `node add` allows it, since a cluster passes through such shapes as it grows.

**Test.** `AdminClientTest.statusNamesASiteThatHasHalfOfStorage`.

**Cost.** Four servers in the proxies' three sites are never healthy. It takes five.
