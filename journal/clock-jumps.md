# Time that does not follow a jump of the clocks

## The problem

The cluster's time was [what most voters' clocks had reached](time-and-gaps.md). Proxies usually share a time server, so their
clocks fail together. Two of three jumped 40 days ahead for 6 s: the sealer made one gap of those days, every later report was `late`,
and `status` said that all was well. A decision can't be taken back, so there was no repair.

## Options

| Option | Why not, or why |
|---|---|
| Let each decision gain at most a minute, as the expiry mark does | It only slows the damage: a jump that lasts an hour still closes six. And a real outage of a day would take hours to cross. |
| Refuse to seal after a gap of over some hours, until an operator agrees | Any limit lets shorter jumps through, and a long power cut would need a command. |
| Stop while the clocks and elapsed time disagree | Safe, but the right time is known, so there is no need to lose those epochs. |
| **Run by elapsed time, and only drift toward the clocks** | Nothing is lost during the jump. It costs a command after every proxy's machine was suspended, since elapsed time stops then too. |

Each proxy has a steady reading, and the cluster's time is the majority of those, as it was of the clocks. What is left is where a reading starts.

- **A proxy that restarts** takes a running proxy's reading. So a rolling restart during a jump keeps the right time.
- **When all start together**, nobody knows how much time has passed. Storage servers are asked for their clocks. They are not
  trusted, so they can only hold the start up, which they could do anyway. The limit is 5 minutes, since their clocks mattered little before.
- **`clock accept`** sets each reading to the voters' clocks. A proxy that missed it sees that the clocks agree with the cluster
  and not with itself, and follows. The same rule mends one suspended machine. We had planned a generation number for this, and did not need it.

If every machine starts with the same wrong time, no design can tell.

## Wrong guesses

- The first draft drifted each reading toward its own machine's clock. On paper, one clock 5 s ahead then gives a bad reading, a
  restarting peer copies it, and the two are a majority. Readings drift toward the majority instead.
- Readings were taken from any pulse. In seed 808 of `FaultSimulationTest` every report was then `future`. A pulse that a cut has held up
  makes both of its sender's readings look early, which is just the pattern of "only I am out of step". Now only the reply to a
  pulse counts, and only if it came within 0.7 s.

`ClockJumpTest` has the cases. `chaos --faults clock-jump` moves real processes' clocks.

## Pauses, and the gateways

A proxy or a feed that has stood still for 2 s asks the proxies for the time again, since its own elapsed time may have leapt.
No process counts the time in which it stood still against another: timeouts wait that much longer.

Gateways judge the newest epoch's age by the median of the storage servers' clocks. If that jumps ahead by over 10 s, they go on by elapsed time, as the proxies do;
one whose own clock jumps with them may have been suspended, and refuses `now` until the next epoch. One that starts afterwards needs its own clock to be right. `status` says so, and names any two clocks that are over 10 s apart.
