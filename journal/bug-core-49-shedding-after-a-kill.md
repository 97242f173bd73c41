# core-49: near their limit, proxies shed after a start and after a kill

**Found by** [the country's benchmark](country-on-eight-cores.md), in one run of 16 million phones on four busy cores.

**How it shows.** The cluster shed until its twelfth epoch, and 5 to 9% again once the leader was killed. The answers say so. At 40 million on eight quiet cores, three runs shed 1 to 8% after the kill, about as release 0.4.0 does.

| Cause | Fix |
|---|---|
| A cold tally runs in a backlog, with no early scans. It was held to the 2 s that are meant for one that they have prepared, so the limit fell to a fraction. | Such an epoch is judged by the time of all its scans. |
| The limit rose by only two sevenths of the spare time, to allow for new phones. The next tally then included those phones, so they were paid for twice. | It rises by all of the spare time. |
| For the same reason, proxies with two fifths to spare took only an eighth more, and a dead proxy's shards are a quarter more. | An epoch may be half as large again as any that was in time. |

[The rule](overload.md) has the runs under overload.

**Runs.** At 40 million phones on eight cores, nothing was shed after the kill in four runs of four, with different flags. Nor was it at 20 million on four cores, in two.
But one of [three later runs](following-standby.md) at 40 million served only 88%. Its reports cost a quarter more than the others', and it was not traced.

**Tests.** `LargeEpochsPaceTest` has a start on cold code and a dead proxy's shards, on a model of a core that scans early. The virtual clusters are too small to do so, which is why they had not shown this.

**What is left** is [a cold start's cost](bug-core-16-four-failures-not-shown-again.md#a-large-cold-start). Those runs shed for their first 6 to 10 epochs, and 14 million phones on three cores for 5 and 7.
