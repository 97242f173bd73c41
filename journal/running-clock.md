# One clock that leaves out stalls

## The problem

A process that wakes from a pause, a collection or a wait for a core finds all its timeouts expired, while the answers lie in its sockets. Each class that had been caught by that
had a cure of its own, and the others had none.

| Class | Its cure |
|---|---|
| `NettyLoop.timeout` | 50 ms more, if the timer was 50 ms late |
| `PeerClient` | Judged silence as of its last tick, and moved each peer's last word forward by a pause |
| `RoundTrips` | Added up waits, at most a tick at a time |
| `JsonIntake` | Counted its wait in steps of 100 ms |
| `VerdictFetcher` | Twenty more rounds of asking, once it was overdue |
| `SlowLeaderDetector` | Each look stood for at most 200 ms |
| `ProxyMetadata`, `Sender`, `PeerChannel` | None. A feed's own collection made it avoid every proxy, and a stalled node dialled all its peers again. |

## The choice

The loop pulses every 50 ms. Of each wait for a pulse, 100 ms count as running and the rest as stalled. `Loop.runningMillis` is the first, `Loop.stalledMillis` the second, and
`Loop.timeout` goes by the first. The rule for callers is short: patience with another process goes by the running clock; deadlines, leases and the time of day go by elapsed time.

A pause, one long task, a starved thread and a leap of elapsed time all look the same from inside, and all deserve the same. So a starved process's timeouts stretch by themselves.

| Option | Why not |
|---|---|
| Cap each step between two readings, with no pulse | An idle loop looks stalled, so the cap must be longer than any caller's tick. The first patch had 2 s, which leaves in every collection. |
| The thread's CPU time | It stands still on an idle loop, where timeouts matter most. |
| The collector's own pause times | They miss a stopped process, a starved one, and a leap. |

## Cost

Twenty timer events a second on each loop, and up to 100 ms of each stall still counts. The simulated loop knows its pauses, so it has no pulse, and leaves out the same amount.
