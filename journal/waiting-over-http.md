# Waiting for verdicts over JSON, and a gateway that is full of watches

A model tester found both on 0.6.0.

## A site that is silently cut off

**The problem.** A JSON request waits up to 15 s for its verdicts, and says nothing meanwhile. So a client could not tell that from a site whose packets vanish.
With a timeout of 120 s, a cut of 30 s made 867 of 157,956 reports `late`, and three epochs incomplete. The manual named no timeout, and only about 13 to 25 s could work. With 14 s, 7 reports were lost.

| Option | Verdict |
|---|---|
| Name a timeout of 15 s | A resent report is then about 15 s older, and one more dead proxy uses up its carry. |
| TCP keep-alives | Many HTTP clients can't set them, and they prove only the first hop. |
| Interim `102` responses | Python's `http.client` skips only `100`, and takes any other for the answer. |
| Send each body to two sites | It doubles the load, and counts `received` twice. |
| Answer 200 at once, with a space each second, for every client | The timeout of Java's `HttpClient` ends when the head has come. A program that relied on it would hang for good. |
| **The same, for a client that sends `Prefer: heartbeat`** | Any read timeout works, and JSON allows the spaces. |

Only the last was built. Once a proxy has offered a body to its feed, the status can only be 200.

`record.py --seed 7311 --proxies 5 --sites isolate:site+30` now sends the header, and gives up after 5 s of silence. In one run it lost no report, no check failed, and the slowest count took 12.3 s.
The tester's run had nine other faults before that one.

**Cost.** A packet a second for each waiting request. A bug after the head breaks the connection, in place of a 500. A proxy of 0.6.0 ignores the header, so shorten the timeout only after the upgrade.

## A full gateway

**The problem.** A gateway takes 4,096 connections, and past that it closed the idlest of the client with the most. A watch is nearly always idle, and its client comes straight back.
When one of three gateways with 10,000 watches was killed, the others closed 38,644 streams in 50 s, with no error event.

**Now** a stream is never closed to make room. Streams may take fifteen sixteenths of the connections, and a further one gets 503 with `Retry-After`. The rest is for other requests, and for those refusals.
A key may hold eight times as many streams as are left, so two keys at their limit still leave room for a third.

`HttpStreamTest` tests both changes. The run with 10,000 watches was not repeated.

**Cost.** A gateway holds up to 3,840 watches, where it held 4,096 in turn. A refused watch has had its first event worked out.
