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

**The first rule was too quick.** It went to a fifth of a second after one. In the benchmark's first seconds, while a thousand regular areas are new at once, it refused 527 and 580 counts in two runs, though none had waited a second.

## Measured

`GatewayOverloadIT` floods a real gateway until three questions are refused for each that is answered, and another key must get every answer. `BoundedWaitTest` has the waits.

## Not covered

A refusal costs about what a cached answer does, since TLS, HTTP and the audit line remain. Past the rate at which the loop can refuse, all keys wait. A key's limit on requests a second does not help there either.
