# core-26: an hour's summaries could pass the limit of a call

**Found by** a model that read the code. It was not shown on real processes.

**Cause.** Gateways and `dump` sized their calls for summaries by the most coverage that an epoch may list, but never asked for less than an hour. A country's epoch may list 4,096 patches, about 20 kB.
With epochs of 1 to 4 s and a dead feed, an hour of those passes the 16 MiB of a call, and every question about that hour would fail for good.

**Fix.** `ReadProtocol.summariesACall` may be less than an hour, and the callers ask for the parts in turn. No call's layout changes.

**Test.** `SummaryPagesTest`.

**Cost.** Up to eight calls for an hour that a gateway has not cached, in a large area with short epochs.
