# A gateway that is asked more than it can do

## The problem

When [0.6.0's forecasts](timetables-from-tiles.md) took more than its cores had, every count waited 15 to 33 s. A key could have 512 requests under way, which its client's 256 connections never reached. So nothing was refused, and the backlog grew in the client.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| A lower limit on requests under way | A number that suits 1 ms counts is seconds of slow ones, and one that suits those refuses an ordinary burst. |
| Refuse a request once it has waited too long, as CoDel does | Each refusal holds its connection for that long. 256 connections and 100 ms refuse only 2,560 a second. |
| Refuse new requests while the oldest has waited too long | At five times capacity, 100 ms of arrivals are 500 ms of work. The queue swings between that and empty. |
| Go by the loop's lag, for all keys | It needs a second rule to tell whose fault the lag is. |
| **Bound each key's queue by how fast it moves** | Chosen. |

## The rule

Keys already take turns at the threads, and a body is read only in its key's turn. So an overload queues there, before any work is spent on it, and only for a key that asks for more than its share.

`BoundedWait` measures that queue's pace each second. It may then hold a second's work, or a fifth of that once it has not been empty for 5 s. It may always hold 32, and nothing waits in it for over 15 s.
The rest gets 503 with `Retry-After: 1`. Heavy questions, and repeated ones whose epochs have moved on, have queues of the same kind. The clock leaves out stalls, so a pause refuses nothing.

**The first rule was too quick.** It went to a fifth of a second after one. In the benchmark's first seconds, while a thousand regular areas are new at once, it refused 527 and 580 counts in two runs, though no count took a second.
The present rule still refused 707, 190 and 0 there, in three runs, and none after the warm-up. In the first two, the first board took 4 to 5 s, and in the third 0.7. Three later runs had 0, 0 and 1,347 failures there, with first boards of 4.3, 4.0 and 6.7 s. None of that was traced.

## Measured

A local cluster and its client shared three cores. One key asked for four times the gateway's capacity, for 20 s over 256 connections, and another 10 times a second.
Each question was a new circle's next hour by the epoch. Times run from when a question was due. Each column is one run.

| | 0.6.0 | With the rule |
|---|---|---|
| Capacity, a second | 137 | 154 |
| The flood's first 8 s: answers' median and slowest | 15 s, 28 s | 1.2 s, 2.4 s |
| Its other 12 s: answered a second | | 145 |
| Their median and slowest | 31 s, 35 s | 0.24 s, 0.30 s |
| Their refusals' median and slowest | None | 5 ms, 29 ms |
| Still unanswered 25 s after the flood | 5,333 | 0 |
| The other key's median and slowest, in those 12 s | 24 ms, 104 ms | 19 ms, 42 ms |

The other key was never refused, in either.

`GatewayOverloadIT` floods a real gateway until three questions are refused for each that is answered, and another key must get every answer. `BoundedWaitTest` has the waits.

## Not covered

A refusal costs about what a cached answer does, since TLS, HTTP and the audit line remain. Past the rate at which the loop can refuse, all keys wait. A key's limit on requests a second does not help there either.
