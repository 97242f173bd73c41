# core-32: "All is well" while a storage server's links were too slow to use

**Found by** the `core4` tester, a model, while testing [core-30](bug-core-30-a-cut-off-server-is-called-well.md).

**How it showed.** One of four servers had links of 900 ms each way, and `status --check` passed. Another server was killed, and 78 counts got 503: "can't reach most storage servers". No answer was wrong.

    checker/record/record.py --seed 4403 --feeds lib --scale 0.4 --warm 12 'slow:storage:900&well:12&kill:storage2@3+22'

**Cause.** A gateway named only a server that had been silent for 8 s. But a server's word holds for 3 s, and two long polls in a row take longer than that once a round trip is over 500 ms.
The leader had the same hole: it named only a server whose calls failed, though publishing waits for three round trips to a majority.

**Fix.** For both, an answer that takes over 500 ms no longer counts as reaching the server. A gateway also asks such a server to answer at once, which keeps it in a majority up to round trips of 1.5 s.

The `core` tester, a model, then stopped a server for 900 ms in every 940. Each late answer was followed by a quick one, so it was never named. A gateway now wants 2.5 s without a late answer.

**Tests.** `CutOffServerTest`, of the gateway from 100 to 1,500 ms each way, and of the proxy.

**Cost.** `status --check` fails for as long as a server is over 250 ms away, each way. Such a server sends each gateway its newest manifest once a round trip.
