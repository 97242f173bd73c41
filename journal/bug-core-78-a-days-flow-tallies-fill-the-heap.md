# core-78: a day's flow tallies could fill the heap

**Found by** reading. [The design of flows](flows.md) had noted that no limit counts them.

**How it shows.** A proxy may keep a quarter of its heap in legs, at 16 bytes each. To close a day it put them all into hash maps, at up to 32 bytes a leg. It then cloaked all of its parts at once, each with a sixteenth of the whole cluster's legs.

**Fix.** It tallies one shard at a time and encodes that, and then adds up one part at a time. Parts are cloaked in turn. The bytes are the same.

| Four million legs, nearly all different, as a proxy of 256 MB may keep | Fails in a heap of | Fits in | Time, on a busy machine |
|---|---|---|---|
| Before | 104 MB | 128 MB | 3.0 s |
| After | 40 MB | 56 MB | 2.2 to 2.5 s |

**Test.** `FlowTallyTest` holds that each shard starts from empty tallies, and that the sums are the same. The table is from a program of a few lines. No real day was closed at the limit.

**What is left.** The tallies are smaller, but not reserved from [the account](one-account-of-memory.md): a period that must close can't be shed.
