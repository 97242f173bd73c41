# ops-64: a replay that outgrew the proxies stood still, and nothing said why

**Found** by a tester, which is a model, on 0.7.0. A recording had 1.8 times the phones that the proxies could carry. The feed was silent for 90 s, and `status` said only that the source was settling.

**Cause.** The feed clock sheds nothing. A proxy with no room refuses the batch, the feed waits, and neither noted a problem.

**Fix.** A proxy that has refused, for 10 s on end, the batches that time waits for says so in `status`, and what to change (`ReplayStall`). Batches of a feed that is ahead of the slowest don't count, since those are meant to wait.

**Test.** `FullTablesTest.aReplayThatOutgrowsTheMemoryIsNamedInTheStatus` failed first.

**Cost.** None. The feed itself still says nothing until its rows are refused.
