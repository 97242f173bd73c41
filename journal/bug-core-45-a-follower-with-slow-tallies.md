# core-45: one follower that is short of CPU makes counts late, and the cluster shed

**Found by** the `t-record` tester, a model.

**How it showed.** Three proxies had 3 million phones, and one follower ran for 12 ms in every 162. Then 6 to 12% of each epoch's reports were `overloaded`, and the slowest verdict took 16.5 s. The other two had room for five times the load.

**Cause.** A proxy is passed over only for its round trips, which stayed under 300 ms. So the sealer waits for its tally, and after three slow ones it lowers every proxy's share. That takes over a million reports a proxy.

**Fix.** [A late tally is raced](racing.md) on the shard's standby, and a proxy [sheds](overload.md) by its own pace only if another site is as slow. The slow proxy stays a holder. The sealer names it in `status` once it has been late with every epoch for 10 s.
With 4 million phones and up to ten busy loops on the follower's core, nothing was shed, and the slowest verdict took 13.5 s.

**Options that lost.** A proxy could say that it is slow after a long tally, but in a real overload all would. The sealer could compare tallies and pass the slowest over, but that copies its tables at full size, and then nothing times it again.

**Test.** `SlowTallyTest`, in which a report took 16.9 s before.

**Cost.** The first late epoch takes about two and a half times a usual tally. While the proxy stays slow, the others do its tallies before the decision, where they would have scanned the same shards after it.

**The gateways' 503s.** Some runs of that script logged a few: 29 in one, and 169 in another. The second run's all came in the first 30 s, before any fault, and said that the gateway could not reach most of storage.
A gateway whose lease has run out waits 250 ms for a majority, and that wait counted its own stalls. It now goes by [the running clock](running-clock.md) (`FaultTest`). That was not all: the next run had 21. Cold storage servers that take longer than 250 ms would give the same answer.

In two of three later runs, `status --check` passed at one of its three looks, 20 s after the follower was starved.

**The rest of the 503s.** A lease runs out when the gateway stands still, not only when storage does, and the wait of 250 ms took every lapse for an outage.
Now a question waits up to 2 s, unless the gateway has itself run for 5 s with no answer from most servers. So one that is cut off still refuses quickly.
In `ColdNodesTest` a gateway stalls for 4 s, and every server answers it in 340 ms. It got 503 before.

**Cost.** From 3 to 5 s after a gateway is cut off, its 503 takes up to 2 s.
