# core-49: near their limit, proxies shed after a start and after a kill

**Found by** [the country's benchmark](country-on-eight-cores.md), in one run of 16 million phones on four busy cores.

**How it shows.** The cluster shed until its twelfth epoch, and 5 to 9% again once the leader was killed. The answers say so. At 40 million on eight quiet cores, three runs shed 1 to 8% after the kill, about as release 0.4.0 does.

**Likely cause.** It has not been traced. A new phone costs several times a known one, so a cold cluster's limit rises slowly. And the survivors' limits probably don't rise with the shards that they inherit.

**What is left.** Trace both. No test is marked for it yet.
