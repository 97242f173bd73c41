# Running dozens of nodes on one machine

A full cluster on one machine is 46 JVMs, which must start in reasonable time, and be found and stopped by later commands.

## JVM options

The serial collector has no threads of its own, and a node has one busy thread. Figures are for one node at the moment
that an 8-node cluster is ready, on JDK 17, on a 32-core machine that was busy with other work:

| Start-up | Proxy: CPU, proportional memory | Storage server |
|---|---|---|
| **As shipped, with the JDK's own class-data archive** | 6.5 s, 238 MB | 3.2 s, 110 MB |
| An archive of Throng's classes too | 3.7 s, 170 MB | 1.9 s, 99 MB |
| The first compiler only | 3.7 s, 217 MB | 1.8 s, 91 MB |

Throng's own archive took 12 s of CPU to write, from a class list that only a running cluster can give, and is tied to one
JDK and one path. It can't help a first start or a running node, so it is not shipped. Storage servers do use the first
compiler alone; see below.

The trial found a mistake: `-XX:MaxRAMPercentage` silently turns compressed references off when the share exceeds 32 GB,
so proxies had 8-byte references. They are now asked for by name.

With these options, 5 proxies, 40 storage servers and a gateway were ready in 13 s on that machine, and a storage server with
no data was 137 MB resident.

## Storage without the optimizing compiler

The first guess was that it would slow every count. But a storage server answers a few calls a second, and 40 of them each
compile the same code for minutes on end.

| All 40 servers, 4 million phones | Both compilers | The first alone |
|---|---|---|
| Cores in minutes 8 and 9 of the stadium surge | 0.303 | **0.146** |
| Resident, MB | 7,041 | **5,610** |
| CPU to start, s | 193, 183 | **123, 117** |
| CPU for a small count in an old hour, by fan-out, ms | 4.2, 3.5 | **2.4, 1.8** |

The first two rows are one run each of `throng bench`, side by side on 6 cores. The loser is
`THRONG_STORAGE_OPTS="-XX:TieredStopAtLevel=4 -XX:CICompilerCount=2"`. It should win on long bulk work, such as copying months of
history, which was not compared. The first compiler has no fast SHA-256, so the scrubber now knows a log's records by their
checksums and does not hash them.

## Knowing a node's process

A pid file alone is unsafe, since pids are reused. A start time shifts when the clock is set, and a random token would let
`down` in a copy of the folder stop the original. So a pid is a node's only if its arguments name the node's main class and
real folder. Java reports no arguments for a command line longer than a page, so the class path goes in the environment.

`serve` first runs a JVM to work out the node's options, and the launcher then replaces itself with the node. Staying as
a parent would cost a second JVM for good, and a `kill -9` from a supervisor would orphan the node.

## Silence

`status` first gave every node 2 s. But on a busy machine the whole command once took 5.6 s with every node well, so its own
handshakes could pass for silence, and `key revoke` must not skip a gateway for that. It now waits for as long as answers keep coming, and
2 s more.

## What `up` does for a shared machine

Where `up` runs them all on one Linux
machine, it lowers the storage servers' autogroups until they weigh as four programs between them. With eight cores or more, it also keeps
the last two for the gateways, by `taskset`. On four cores or fewer, `up` runs the nodes without the JVM's optimizing compiler, which would starve them.

`up` and `node start` wait up to 30 s for emptied nodes to refill and, on the wall clock, for a recent epoch, so that a count works at once.
A proxy's heap starts at 256 MB, or under `serve` at an eighth of the machine's memory, up to 3 GB.

## What scripts can read

- `status --json` has `ready`, `healthy`, `newest`, `url`, `cluster_version`, `notes`, `sources` and `nodes`. Each node has `name`, `role`, `state`, `pid`, `address`,
  `data`, `leader`, `voter`, `rack`, `newest`, `release`, `cluster_version`, `newest_version`, `problems` and `notes`.
- A source, there and in `source list --json`, has `name`, `complete`, `phones`, `parts`, `max_delay`, `min_phones`, `area`, `certificate` and `problems`.
  Each problem has its `rule` and `text`.
- Beside its totals, `feed --json` has `impossible` for speeds and headings that it set aside, and `unused` for columns that it did not read.
  Its `source` is how the last epoch left the source.

`up` and `node start` wait up to 30 s for emptied nodes to refill and, on the wall clock, for a recent epoch.
If a node ends while starting, `up` shows the end of its log, and stops those that it started. A `node.log` has up to 8 MiB, with one older file.
