# Bounding memory by bytes, with a share for each client

## The problem

Every queue had a bound, but most counted things, and the things differ in size by a factor of ten thousand. Two clients
that kept to every stated limit killed nodes of release 0.3.0.

| Client | What happened | Why |
|---|---|---|
| A key with the default limits asks for a day's series (0.86 MB) 20 times a second, and reads none | Another key's counts began to time out after 56 s, with 1 GB of direct memory used up | A request stopped counting against its key when its answer was made. Only 4,096 connections bounded the unread answers. |
| 200 JSON clients, each with 15,000 reports, and proxies of 256 MB | All three ran out of heap, and no report was counted | Bodies were bounded at 64 MiB. But each was held two or three times, eight were parsed into trees at once, and every report stayed an object until its verdict. |

Reading found more of the kind: 2 MiB of `{},` as a question, 20,000 audit lines of 2 KB, a header block of thousands of
four-byte lines, pipelined requests, and call links that were bounded one by one but not together.

## The options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Lower counts | No count suits both a 300-byte answer and a 1 MB one. |
| A short timeout for unread answers | It bounds time, not bytes. A faster key needs a shorter one, and honest clients on slow links pay. |
| Close whoever holds most, as call links do | The gateway would keep working out answers only to throw them away, and the partner would see resets, not a cause. For bodies it can livelock: the one that is nearly whole is always the largest. |
| A fixed share for each client | The number of keys is not known. Half each lets two fill it; a hundredth each starves a lone feed. |
| Stream answers as they are read | The question's sums would be held in place of its text, for as long. |
| **A share that shrinks as the budget fills** | Chosen |

The rule is the dynamic threshold that switches use for shared packet buffers: a client gets more only while it holds less
than is free. It needs no list of clients and evicts nobody. By itself it lets a few large clients take nearly everything
(a half, a quarter, an eighth), so the last eighth is kept for clients that hold little. `MemoryBudget` is that rule, and
HTTP, unsent calls, calls under way and the audit log all use it. Budgets are parts of the node's memory, so a smaller heap
gives smaller budgets and there is nothing to tune.

## What the details had to be

- **Reserve at the head, for the whole life of the request.** If a body were charged first and its parsed form later, an
  overloaded feed's share would fill with bodies, each would be refused once parsed, and a retry would take its place.
  So a route says what a body of that length will come to, and later changes nearly always shrink it.
- **Know the client at the head.** An address says nothing behind a load balancer, so the gateway checks the key before the
  body, and again in the route. Strangers have one share. As they can't be told apart, they alone evict one another.
- **Chunked bodies.** At first each was charged as the longest. That let a key have only 14 small chunked questions
  arriving at once, which is how some HTTP libraries send all of them. They start at 16 KiB and jump to the longest in one step.
- **Answers are charged when they exist.** One that has no room becomes a 429, which wastes its work. But the client is then
  at its share, and its next requests are refused at the head.
- **The kernel hides unread answers.** Linux grows a socket's send buffer to 4 MB, so a 1 MB answer can look sent. The buffer is fixed at
  256 KiB, which limits one connection to a few MB/s over a 100 ms round trip.
- **Work waits; it is not refused.** A question's working memory follows from its plan (`Footprint`), and weighs it in the
  same lanes that share threads among keys. These weights are estimates, checked only by the runs below.
- **A proxy parses one body at a time,** and keeps parcels and shared verdicts, not reports.

## Results

One machine with 32 cores, busy with other work. Each run is a real cluster of eight processes. Points had also grown, so the series
of the later runs was 1.34 MB.

| Run | 0.3.0 | With budgets |
|---|---|---|
| The key that reads nothing, for 90 s: gateway's peak RSS | 1,265 MB | 305 MB |
| Its 1,800 requests | 1,085 answered, then none | 44 answered, 1,756 got 429 |
| Another key meanwhile | 8 of 497 timed out at 5 s, which is all after 56 s | 856 of 856 answered; small counts' p99 9 ms |
| 200 JSON clients for 45 s, proxies of 256 MB | All three died | None died; 1.62 million reports counted, 5,709 requests got 429 |
| Another feed meanwhile | Nothing counted | 3,000 of 3,000 reports counted |

A harsher run had four keys without rate limits and 400 clients on TLS, against a gateway of 256 MB, for 60 s. They sent unread
series and heat maps, long outlines, 9,000 vertices and bodies of 1.9 MB. There was no full collection, and a fifth key got 1,045
answers of 1,045, with a p99 of 91 ms. Bodies of 40,000 empty reports left the 256 MB proxies well too.

The gateway's CPU time for a small count was 86 to 97 µs before the change and 80 to 101 µs after: six readings each, in
turn, with a load average of 80. A difference of under a tenth would not show.

## What is not bounded this way

- Sockets' kernel buffers and TLS state follow the number of connections.
- A reply that is still arriving on a call link is bounded by that call's limit, not by a total.
- Strangers who flood a node can slow each other's map pages and health checks. Keys are not affected until connections run out.

## Every budget

| What | Limit | Past it |
|---|---|---|
| Unread replies on a link | 64 KiB beyond the socket's buffer | the server stops reading from it |
| Unsent replies and unfinished calls, on all of a node's links | two fifths of its direct memory | the link with the most is closed |
| Unsent calls, on all of a process's links | a quarter of its direct memory, shared among peers; as much again for control calls | further calls fail at once |
| Requests of the calls under way on a node | a quarter of its heap for each role, shared among callers | further calls fail at once |

The last eighth of a shared budget is kept for clients that hold under a 64th. A request is charged from its first line until the last
byte of its answer is sent, for its body, the reports that are parsed from it, the answer, and any requests pipelined behind it.

| With no room for | What happens |
|---|---|
| A request | 429 if the client itself holds over an eighth of the budget, and 503 if not. Its body is not kept. |
| An answer | The same, in its place. A feed's verdicts have their room from the start. |
| Pipelined requests | The connection closes after the current answer. |
| A request with no key or certificate | All of these have one share. The one that holds the most, and waits for its client, is closed. |

| A gateway also keeps | Part of its memory | Past it |
|---|---|---|
| Questions being worked out | A quarter, and half of that for one key | They wait their turn |
| The areas of requests under way, by the vertices that they really have | A 16th, and a quarter of that for one key | That key's next body waits to be read |
| What questions hold between their steps, such as a board's items | A quarter, and half of that for one key. Scrapes and watches have an eighth more. | They wait their turn, and get 503 if that took over 15 s |
| Those three, its places and all its caches together | [Five eighths](bug-core-66-boards-end-a-gateway.md) | The largest cache drops what it used longest ago. A question that would not fit even with no cache gets 503. |
| Audit lines that wait to be written | A 32nd, up to 32 MiB, shared among keys | Lines are dropped, and counted |

## Messages, connections and shares in release 0.7.0

### Limits

Past these limits, a call fails or its connection is closed:

- A message may be 64 MiB between proxies, 4 MiB from a feed, and otherwise 16 MiB. A role that may call nothing on a node may send 16 KiB.
- Storage's reply to a proxy may be 1 KiB, or 4 MiB for a block, 5 for a sheet of places, or 13 MiB for its newest manifest and catalog.
- The *catalog*, which lists nodes, places, keys and settings, has [three accounts](bug-core-67-the-catalog-fills-for-good.md), of 4, 4 and 1 MiB. Most places are in [sheets](../docs/developers/formats.md) that it only names. Beyond that it has room for its audit trail, 256 KiB of other changes, and as much again of revocations.
- A connection may have 4,096 unanswered calls, and twice its longest message waiting each way. It closes after 60 to 90 s without calls.
- A node takes 1,024 connections for each role, and 512 handshakes at once, of 20 s each.

An HTTP request may have a first line of 8 KiB (414), 100 headers of 16 KiB (431), and a body of 2 MiB (413).
A node takes one HTTP connection for each 256 KiB of memory, up to 4,096. Past that, the client with the most loses one, but never a watch.
Watches may take fifteen sixteenths of them, and one key's at most eight times what is left. A further one gets 503.
A connection that finishes no request closes after 60 to 120 s.

### Memory

HTTP requests and unread answers may take an eighth of a node's memory, which here means its heap or its direct memory, whichever is smaller.
A client, which is a key or a certificate's name, gets more only while it holds less than is still free.
So one alone stops at about half, and room is kept for small requests.

A request or an answer with no room gets 429 if its client holds over an eighth of that budget, and otherwise 503. Both have `Retry-After`.
Clients with no key or certificate count as one.

A gateway gives a quarter of its memory to questions under way, and half of that to one key. Further questions wait their turn.
Audit lines that wait to be written may take a 32nd, up to 32 MiB. Past that they are dropped, and counted.
[The journal](#every-budget) has the inner budgets.
