# A gateway that has just started

## The problem

A gateway said that it was ready two seconds after it started. Given 1,000 counts a second at once, it was 4 to 6 s behind,
and took 15 to 20 s to catch up on two cores. On one core it took over half a minute, if it did at all.

A warm gateway needs 0.6 of a core for that load. A cold one runs code that still gathers profiles, fetches and indexes the last
hour, and compiles: on one core, C2 took 39% of the samples and C1 8%.

## What was tried

A cluster was fed 4 million phones for 25 minutes. One gateway was restarted, and asked the benchmark's mix from the moment
that `/readyz` said yes. Other work kept the machine's load average at 20 to 45, so a core's speed varied by half.

| Two cores, 1,000 counts/s | Ready after, s | p99 in each 5 s from then, ms |
|---|---|---|
| As it was | 2.4, 2.6, 2.4 | 4,080, 3,394, 695, 24 |
| | | 5,902, 5,575, 4,563, 2,275, 19 |
| | | 6,320, 5,681, 3,652, 806, 15 |
| Rehearsal | 7.0 | 1,501, 24, 36 |
| **Rehearsal, and less inlining** | 8.4, 10.1, 8.6 | 1,006, 10, 10 |
| | | 1,403, 13, 18 |
| | | 1,235, 14, 11 |
| The same, asked without waiting for `/readyz` | | 4,653, 3,400, 1,372, 23 |

| One core, 500 counts/s | Ready after, s | p99 in each 5 s from then, ms |
|---|---|---|
| As it was | 4.0, 4.6 | 7,111, and still 3,836 after 25 s |
| | | 11,633, and still 6,263 after 30 s |
| **Rehearsal, and less inlining** | 15.8, 16.9 | 3,656, 1,122, 21, 40 |
| | | 2,888, 540, 26, 16 |

The first 5 s include the driver's own TLS handshakes: it showed 1,238 ms against a gateway that had long been running. With its
connections opened beforehand, one run on two cores had 903 and 15.

| Dropped | What happened |
|---|---|
| Three times as many questions | Ready after 34 s on one core, and no better then. |
| C2's thresholds at 0.3 | No better than less inlining alone. |
| C1 alone | Ready after 10 s on one core, but at 1,000 a second it fell further behind all the time. |
| Waiting 5 s for the compiler, or 6,000 requests to `/healthz` first | The first 5 s were no better. |
| Refusing questions when the loop is late | Not built. A pause or a busy machine would turn slow answers into failed ones, and the queue is already bounded by the limits on connections and on requests under way. |

## The choice

- **A rehearsal on the newest epoch.** Made-up questions go through the real route, so they compile what partners will use, and
  make the gateway fetch the last hour. There is one for each 20 objects, so a small cluster starts about as fast as before.
- **C2 inlines less.** It had been inlining whole chains of futures. On one core the start and rehearsal fell from 21 CPU-seconds
  to 13. Two gateways side by side then used 1.06 and 1.47 cores in their first half minute of load. Over the next three minutes they
  used 0.66 and 0.63, so a warm gateway may pay 5% for it.

## The first long question

A district over 7 days by the hour took 29 ms, but the first after a start took 316 ms, against a target of 200. The suspect was the
one server that reads the week's 60,000 manifests for the gateway. That was wrong at full size.

On 6 cores the first question took 677 ms, with 2.9 CPU-seconds in the 40 servers and 0.5 in the gateway. After a hundred such questions, one
took 0.18 and 0.02. All files were in the page cache, and the long polls had opened every connection. async-profiler, over the 3 s around it:

| In storage | Share of CPU |
|---|---|
| The compiler, loading classes, and collections | 32% |
| Opening segments, and reading and decoding their sums | 17% |
| Calls and long polls | 14% |
| Summing | 10% |
| Servers that hold nothing of an hour reading its manifests, to say so | 9% |
| The scrubber, and other work | 17% |
| Summaries for the gateway | 1% |

Two thirds of the gateway's share was its compiler. So the cause is 41 cold JVMs, and a storage server's one question to itself does
not warm it. The slowness also feeds itself: homes that are late become suspects, and servers with no copy are asked too.

A rehearsal now begins with districts by the hour over the last eight days. They reach every server by the real path, and fetch the summaries too.
With 8 of them the first question still took 178 and 307 ms. The time fell for about 30 questions, so there are 32.

| The first district over 7 days, ms; old and new in turn, 6 cores | Release 0.2.0 | With long questions |
|---|---|---|
| 4 million phones, 40 servers | 888, 703, 593 | **113, 163, 144** |
| The same: the second | 1,700, 1,164, 158 | 69, 77, 106 |
| The same: the gateway is ready after, s | 8.0, 10.4, 10.3 | 7.8, 13.8, 10.9 |
| 20,000 phones, 4 servers | 387, 321, 327 | **90, 79, 65** |
| The same: ready after, s | 1.8, 1.7, 1.7 | 4.0, 3.2, 3.3 |
| The same: the first over 91 days | 2,524, 2,364, 2,045 | 2,140, 1,683, 1,761 |

Every node was started afresh, and the question was the gateway's first HTTP request, which alone costs 40 ms. Each run had a new
area, and old and new gave the same bytes. A build shared the cores with the run that took 888 ms.

Not mended: the first 91-day question still fetches 83 days of summaries. A week whose points do not start on the hour is read epoch
by epoch, and took 75 to 255 ms. Storage servers that restart under a running gateway are not rehearsed by it, nor is a gateway that
started with under a day of history. A cold page cache was not measured.

## What is left

The first second or so after ready is still slow: HTTP and TLS are not rehearsed. A gateway that started before the cluster had data
rehearses only [a country's arithmetic](bug-core-86-a-cold-gateway-refuses-counts.md), and otherwise meets its first load cold; `bench` shows that as `warmup_count_ms`. One core that is
shared with other work can't carry 1,000 counts a second, warm or not.
