# core-86: a cold or busy gateway refuses counts

**Found** in [the timings of 0.7.0](timings-of-0.7.0.md) and on [separate machines](where-the-time-goes.md), and again by a tester, which is a model.

- With 40 million phones, a cold gateway refuses 1,600 to 5,600 counts in the load's first seconds. 0.6.0 refused none on quiet hosts.
- On a busy host, 3,595 of 50,000 counts failed. In an overload 15,251 of 420,000 got 503, and at 500 million phones 2,407 of 480,000.

## Causes

1. **A key's bodies were read two at a time,** on under 20 cores, and each read waits for two threads to wake. Where the cores are busy, that caps a key's questions below what the gateway can compute.
2. **A new cluster's gateway had nothing to rehearse on,** and met its load in the interpreter.
3. **For each new area it measured all of a country's districts,** and worked out the same metres for every square in doubt. Those were 8% and 2% of its samples.
4. **The bounded queue refuses while the gateway catches up.** Once it has been behind for 5 s, a key may queue [a fifth of a second's work](gateway-overload.md#the-rule), and its client's backlog is more.

## What is done

- What is read ahead is in the account of memory.
- An empty country's gateway first answers 5,000 questions about a `MadeUpTown`, for at most 30 s, and is not ready meanwhile. It stops when data comes. The proxies [warm up by the same rule](warming-up.md).
- It measures only the districts around an area. That came after these runs.

Each row is one run of each, on a busy Xeon, with 1,000 counts a second. The country's runs also have [the gateway's other changes](the-gateways-costs.md) and quicker proxies, so the made-up town's own gain is not known.

| Counts refused in the warm-up | Before | After |
|---|---|---|
| The city with history, two new gateways side by side on 14 cores; only the second reads in groups, and has huge pages | 476 | **0** |
| A country of 8 million, with all servers on four shared cores | 14,316 | 3,036 |
| The same: p50 and the slowest, ms | 208; 7,889 | 16; 4,375 |
| A country of 24 million on five cores; 130 s of warm-up before, and 100 s after | 16,868 | 10,446 |
| The same: the slowest, ms | 6,734 | **13,918** |

**Undone: light bodies were read eight to a hand-over.** The runs above had that, so their gain may be gone. `QuestionSchedulerTest` had been loosened for it, and is as it was again.
A tester, which is a model, had 40 keys ask about a 7 kB MultiPolygon of crossing streets, which has 9,000 vertices once united. Eight such shapes waited for each key, the heap filled, and no count was answered in a minute. With two it was over 200.
A body's length does not bound its shape. So cause 1 is open, and its fix needs a bound on the waiting shapes of all keys together.

## Still open

In the run of 8 million, the gateway answered 2,700 counts in its first 9 s, of 8,500. All but 570 of the refusals came in the next 10 s, while it took 1,400 requests a second. None came after that.
In 25 s of that start it used 1.2 cores, and its threads waited for 1.6 more. **Its compilers took 42%,** since HTTP, TLS, the audit and the chains of futures are not rehearsed. The 24 million's slowest count was not traced.

| Not built | |
|---|---|
| Rehearse through a socket, on a made-up cluster | It would warm the rest. The gateway believes only signed manifests, so it needs a second, private set of readers. |
| Refuse nothing by pace while the compiler is busy | The counts would be seconds late and not refused, as in 0.6.0. That weakens what a cold gateway does in a real flood. |

**Tests.** `QuestionSchedulerTest` has the reads, and `WarmUpTest` the town. No test shows the refusals; the country's command in [the benchmarks](../docs/reference/benchmarks.md) does.
