# core-30: "All is well" while a storage server was cut off from every proxy, or every gateway

**Found by** the `record3` tester, a model.

**How it showed.** No proxy had reached one of four servers for 27 s, and `status --check` passed. Another server was killed, and nothing was published until it was back. Cut off from the gateways, the same kill failed every open window.

**Cause.** The server copies everything from its peers, so it is well itself. Proxies and gateways complained only once they had lost the majority.

**Fix.** The leader names a server that has not answered it for 5 s, and asks it again twice a second meanwhile (`StorageReach`). A gateway names one that has been silent for 8 s. Both stay ready.
At first followers did not look, [which was a mistake](bug-core-41-followers-were-not-asked.md).

**Tests.** `CutOffServerTest`, of the proxy and of the gateway.

**Cost.** A server that is down now shows in several nodes' problems.
