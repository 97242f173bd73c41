# core-25: a leader that was cut off from two followers dropped their reports

**Found by** the second `record` tester, a model.

**How it showed.** With five proxies, only the leader's links to two followers failed. It kept a majority, and so the lead. Every epoch then counted 90% of the phones, or 80% with sites.
1,500 acknowledged phones were lost at once, and 3,865 reports ended `unavailable` in 55 s. Cutting the leader off from all four cost nothing.

**Cause.** The sealer asks the holders over its own links, and gave up the two that it could not hear after 3 s. To it they were dead, though every other proxy reached them, and they went on giving receipts for the shards that they share.

**Fix.** A heartbeat says how many proxies its sender can't reach. A leader whose missing proxies span two sites, while another voter misses fewer, does not seal, and after 700 ms stands aside (`PeerClient.outreached`, `LeaderCheck`).
The wait is there because proxies notice a death at slightly different moments. If nobody has taken the lead after 10 s, it seals what it can reach, as before.

**An option that lost.** Sealing through a proxy that reaches both sides would need every call of an epoch to be forwarded. A change of leader already exists, and takes about a second.

**Test.** `PartlyCutLeaderTest`. All five of its cases lost 8 to 11% of the reports before.

**Cost.** One number in a heartbeat. When two proxies die together, sealing may pause for a heartbeat or two until the others have noticed too.
