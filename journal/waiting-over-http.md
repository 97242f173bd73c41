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

## The library's and JSON's bounds in release 0.7.0

### The Java library

The artifact `throng:throng-client` is in the release's `lib/`, and `mvn install` builds it. The Javadoc of `throng.client.Feed` has every call.

```java
try (Feed feed = Feed.connect(Path.of("c/feed"), FeedSource.named("east").part(0, 2),
    (tag, epoch, verdict, sentMillis, answeredMillis) -> System.out.println(tag + " " + verdict))) {
  feed.send(1, new Report("+15550100", System.currentTimeMillis(), 45.0, 10.0, 1.2, 90));
} // close() waits for every verdict
```

The feed batches for up to 500 ms, and resends through another proxy when one fails or is silent for 300 ms.
`send` waits while a million reports lack a receipt, or those without a verdict fill about half of the heap.
For a phone that has no fix, but is in the service area, call `sendWithoutPosition`. `sendAt` sends a report without allocating.
Declare reports that you drop: with `mark` if you know the phone, and else with `noteInvalid()` or `noteSkipped(n)`. Otherwise a short count can pass for a complete one.

Under `--clock feed`, `advanceTo(epoch)` lets time move. Time waits for the slowest feed, unless that is silent for 10 s.
`send` waits if the feed fills half of the proxies' room. It also waits while over four finished epochs lack verdicts, or two if that is over a million reports.
`close()` closes the last epoch. If you did not advance to it, and it has under k reports or under a tenth of the epoch before, it stays open and they are `unknown`.
If your program fails, call `abandon()` first, so that a mended recording can fill that epoch.

### JSON over HTTPS

Post to any proxy's HTTP port, as above. Verdicts come in the reports' order. `source` and `part`, such as `"0/2"`, are optional.
The default source is the certificate's name. Requests that name no part are one part, whichever proxies they reach.
`received` counts the body's reports, and any that you dropped since the last body. Without it, `complete` is at best `null`.

- 400: the body is not strict JSON, or has an unknown or repeated member.
- 409: the cluster is under `--clock feed`.
- 413 or 415: the body is over 2 MiB or 40,000 reports, or is compressed.
- 429: 256 requests wait for this certificate, or 1,024 in all. Or its waiting reports pass about 90,000 for each 256 MB of heap. Obey `Retry-After`.
- 503: this proxy is full, slow or cut off, or too few are up.

None of these takes a report. After a 429, or a 400 for an unknown member of the body, the proxy marks its phones if it has room, so that only they are missed.
After any other, phones that fall silent beyond the usual number count as missing for a carry. After a 503, a broken connection or a timeout, send the body to another proxy. A report that was already counted is then `duplicate`.
If the proxy is cut off from the others while a request waits, its reports are `unknown`, but for those already refused. Send that body to another proxy too.
A verdict's `detail` says why a report is `invalid`, or that its speed or heading was impossible.

Verdicts take up to 12 s, or longer after a fault, and a site that is cut off says nothing at all. To tell the two apart in time, send the header `Prefer: heartbeat`.
A proxy that takes the body then answers 200 at once, and sends a space each second until the verdicts follow.
Give up after 1 s of connecting, or 5 s without a byte. In Python's `requests`, that is `timeout=(1, 5)`.
