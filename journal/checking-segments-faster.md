# Checking a copied segment in less time

## The problem

With the first fixes of 0.8.0, [storage took 0.77 cores in the city](cost-of-0.8.0.md), where it had taken 0.42. The benchmark's kill leaves about 430 segments to copy, and since [core-71](bug-core-71-repair-copies-unchecked.md) each is turned back into its 360 blocks, whose digests must be the manifests'.

Sixty of the city's segments were checked in process, on a busy Xeon, with storage's compiler and collector. Each has 404 kB, and gives 1.5 MB of blocks. One took 76 to 89 ms.
So 430 take 33 to 38 s, which is 0.27 to 0.32 cores over the measured two minutes. That explains most of the rise, though the benchmark ran on an EPYC.

A fifth of the time was SHA-256. Nearly all the rest was calls: storage has [no optimizing compiler](node-processes.md#storage-without-the-optimizing-compiler), and each series and object went through a reader, two builders, two divisions and the encoder, in every epoch.

## The choice

The check is the same, and `BlockIterator` now makes the bytes directly.

- Each series is read for a run of epochs at once, into a table of changes that fits a core's cache. A change is taken from its subtree's entry as it is read, so no tile is rolled down again.
- One loop with no branch applies an epoch's changes, and lists the objects that are present.
- `Block.Encoder` writes them from plain arrays. `Block.encode` uses it too, so the layout is still written once.

Compaction checks its own segment this way, and so do backups and reads of old blocks.

| | Before | After |
|---|---|---|
| A segment in process, ms; the digests were equal | 89, 81, 76 | 44, 32, 39 |
| A server that starts and refills 330 segments, one of each hour: CPU-seconds, in turn | 39.1, 38.0 | 31.0, 24.5 |

The second row includes the start, and a profiler, on cores that were shared. **The city's benchmark was not run again.** By the first row, about half of the rise is gone.

## What stands in the way

SHA-256 is now 25 to 31% of a refill, and 36 to 40% of the check. Only the optimizing compiler uses the processor's instructions for it. Decoding each hour's manifests is another 11%.

| Option that lost, on paper | Why |
|---|---|
| The optimizing compiler, for the digest alone | All other code would then gather profiles, at half the speed, until it was hot. Most of storage's never is. |
| A native SHA-256 | Netty's BoringSSL does not offer its digests, and another native library is dear for 10 CPU-seconds a lost server. |
| Check later, as the scrubber passes | It is the same work, and a wrong copy would answer meanwhile. |
