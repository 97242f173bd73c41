# Placement by space and time

## The problem

An epoch is 16 blocks with three copies each, and there are 40 servers. The partitions are uneven,
because the city is. Something has to say where a block goes without a directory, so that a
publisher, a gateway and a repairing server all reach the same answer, with or without a dead server.

## Options

Both rank the servers by rendezvous hashing. They differ only in whether the hour is part of the key.
The loser is a patch of one line (`retired/space-alone.patch`). Each ran `throng bench-history` once: a day of a
simulated rush hour (4 million phones) on 40 servers, on 7 cores of a busy machine.

| | Space alone | **Space and time** |
|---|---|---|
| Fullest disk against the mean | 3.76 | 1.40 |
| Busiest server's CPU against the mean, while loading | 2.59 | 1.24 |
| From killing the fullest server to three copies, after the 21 s wait | 37 s, for 86 MB | 9 s, for 32 MB |
| A district over the day by the hour: median, first | 52 ms, 217 ms | 54 ms, 365 ms |
| The whole city over the day: median, first | 53 ms, 167 ms | 102 ms, 413 ms |

By space alone, about a third of the servers never hold anything, and the stadium belongs to the same three for ever.
When a server dies, its whole history is copied by the few that follow it in two or three rankings.
By space and time, every server takes part in that copy, and the disks grow more even: worked out from the ranking,
the fullest is 1.04 times the mean after 92 days.

The cost is that a long question fans out, and the whole city's takes twice as long. A week of one district meets every server. The walk sends
each server one call for up to 64 hours and partitions, so that is 40 calls, not several hundred.

## What it does not fix

Within one hour the two are the same, and uneven: 48 copies fall at random on 40 servers, so some
get none and one gets about four times the mean. Taking in blocks is cheap enough for that not to matter.
For questions about one hot place, readers take turns among the three homes, which is as far as
storage can spread them.

Three other ways were considered and not measured:

- **A span of one epoch** would even out the present, but a 20-minute question would then meet every
  server, and no server would hold a run of epochs to compress or roll up.
- **More partitions** would too, at 17 bytes each in every manifest on every server, and more calls
  for any large area.
- **Dealing the 48 copies out evenly** makes each partition's homes depend on the others', so one
  added server would move far more than its share.
