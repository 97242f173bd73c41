# What a proxy spends its time on

## The problem

Proxies took a third of all CPU at 4 million phones, and two thirds at 40 million. At 100 million, the epoch in which the
leader died missed the 15 s promise. Nobody had profiled either.

The guess was that rows cost the most: each is reduced, copied, checked for a duplicate on two holders, and tallied.
At 4 million that is a tenth of the time. These are shares of all five proxies' CPU in their first two or three minutes, from async-profiler:

| | 4 million | 40 million |
|---|---|---|
| Compiling | 37% | 13% |
| Calls: TLS, system calls, codecs | 22% | 33% |
| Ratis, nearly all heartbeats | 13% | 4% |
| Rows | 8% | 26% |
| Collecting garbage | 3% | 7% |

## Fewer calls

A feed sent every 100 ms to each of five proxies, and each of those copied to four others: 500 calls a second for two feeds.
But no verdict can come before the epoch ends, so sending early gains nothing. Rows now wait up to 500 ms, or until there are
131,072. Once their epoch ends they go within 100 ms as before, so the grace still covers a failover.

Sending all of a proxy's copies to one neighbour would cut the calls as well. It was not built: that neighbour would take
twice its share when the proxy died.

## Compiling

Three clusters ran side by side at 4 million phones, twice. The figures are the five proxies' cores. Compare them within a
trial only, since the machine's other load differed.

| Minute | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| The JVM's defaults | 1.33 | 0.52 | 0.32 | **0.24** |
| The optimizing compiler's thresholds about 20 times higher | 1.00 | 0.45 | 0.37 | 0.35 |
| No optimizing compiler | 0.72 | 0.37 | 0.32 | 0.30 |
| | | | | |
| Release 0.1.0 | 1.72 | 0.75 | 0.39 | 0.35 |
| Fewer calls, and the changes below | 1.26 | 0.64 | 0.34 | 0.28 |
| **The same, with less inlining** | 1.06 | 0.53 | 0.32 | **0.27** |

Leaving the optimizing compiler out would improve a two-minute benchmark by a third, and make a proxy slower for the rest of
its life. Higher thresholds are worst: the code stays in its profiling form. Less inlining, which the gateway also uses,
helps early and costs nothing later. With 10 million phones on three proxies it was 0.74 against 0.96 cores in the first minute,
and 0.31 against 0.32 in the fourth.

## The close of a large epoch

A holder tallied all its shards on one thread, and fetched missing parcels for one request at a time. The sealer now gives each
holder several tasks of about 5 million rows, which fetch and tally side by side. The calls are the same, and at 4 million
phones there is still one a holder. The sieve that picks out possible duplicates sets three bits for each phone, where it set
one, so that far fewer go through the hash table.

Single runs on an idle 32-core machine, before fetches went side by side. Times are from the close to the last tally.

| Phones | Collector | Usual epoch, s | The leader dies, s | Longest pause, ms | Proxies' cores | Largest proxy, MB |
|---|---|---|---|---|---|---|
| 100 million | **Serial** | 0.6 to 1.2 | 4.6 | 229 | 2.28 | 2,558 |
| | Parallel | 0.7 to 1.1 | 3.8 | 174 | 2.78 | 2,371 |
| | G1 | 0.4 to 0.5 | 3.4 | 94 | 2.53 | 8,178 |
| 40 million | **Serial** | 0.3 to 0.4 | | 147 | 1.03 | 939 |
| | G1 | 0.2 to 0.3 | | 70 | 1.12 | 1,823 |

G1 is quicker to seal, for a tenth more CPU and two to three times the memory. Serial stays. The run with one task a holder
came first on that machine, spent five times as long in pauses and fell 30 s behind, so it is no fair comparison; the likely
cause is the virtual machine's first touch of its memory.

With fetches side by side, two runs at 100 million had their slowest report countable after 13.7 s, where the serial run above took
16.6. Those two ran on a machine whose memory had been touched beforehand, so not all of the gain need be the fetches'.

Keeping rows in reused slabs would spare the collector altogether. It was not built: 7% did not pay for the risk that a slab is
reused while a tally still reads it. On separate machines [it did pay](large-epochs.md).

## The leader in the surge

The busiest proxy should use at most 1.3 times the mean CPU in the stadium surge. It is always the leader, and we had put that down to
cloaking and publishing. Over half of the difference is Raft's heartbeats. These are milliseconds of CPU in 50 s, by thread, in
`bench --server-cpus 0-3 --scenario stadium --stadium-share 0.5 --fault none --warmup 90s --duration 60s` on a busy machine:

| | Leader | A follower | More on the leader |
|---|---|---|---|
| Ratis and gRPC | 1,368 | 624 | 744 |
| Tallying, cloaking and signing | 335 | 173 | 161 |
| The loop: intake, sealing, publishing | 1,380 | 1,227 | 152 |
| Compiling | 709 | 567 | 141 |
| Collecting garbage | 168 | 44 | 124 |

The leader sends twenty heartbeats a second, and a follower answers five. Each passes through three threads and a timer, and
async-profiler shows that cost spread over TLS, HTTP/2, protobuf and waking threads, with no one place to mend. The surge itself adds
nothing, since proxies are sharded by phone.

| Tried | Busiest against the mean | All proxies, cores |
|---|---|---|
| **As it is** | 1.31, 1.32, 1.33 | 0.30, 0.36, 0.30 |
| Elections after 600 to 800 ms, so a third fewer heartbeats | 1.32, 1.31, 1.31 | 0.27, 0.32, 0.29 |
| | | |
| **As it is** | 1.36, 1.31 | 0.31, 0.30 |
| Fewer heartbeats, and the other holders tally the leader's shards | 1.28, 1.33, 1.30 | 0.29, 0.31, 0.29 |

Runs alternated within each pair of rows. Neither change was kept, since the ratio moved no more than it does between runs. Fewer
heartbeats also raised the median time to a new leader from 0.58 to 0.69 s (25 trials each; the worst were 0.96 and 0.85 s). And a
leader that does not tally must still find its shards' duplicates, to give verdicts.

Two things were not built. A follower could publish, but that only moves work, and delays an epoch by a second when that follower dies.
The proxies' own pulses could start elections, so that Raft's heartbeats could be rare; that would remove most of the difference.
