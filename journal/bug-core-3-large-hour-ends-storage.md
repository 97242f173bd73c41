# core-3: an hour with large manifests ended every storage server

**Found by** the `storage` tester, a model.

**How it showed.** In a service area of 320 km or more, one dead feed made every manifest list its districts and patches. At the hour's end all four servers ran out of
memory, and did so again at each start, since the files were sound. With 5 s epochs it took no fault at all. A heap of 1 GB only delayed it.

**Cause.** Three things met.

1. Finished hours were cached in a fixed 16 MiB, so an hour of over 3.3 MB was evicted as it was put, and each caller decoded the file anew.
2. Each of up to 256 partitions' `LoggedCopy` kept the list that it had decoded.
3. Nothing bounded the decoded form, which is five to ten times the bytes.

Looking for the same mistake elsewhere showed that an hour's manifests also travelled in one call. Past 16 MiB, an emptied server never refilled, and neither backup nor restore could pass that hour.

**Fix.** A server holds only the bytes of its open hours for certain. `ChainedManifest` keeps its decoded form softly, and so does the cache, so neither can fill the heap.
The cache keeps at least three hours whatever they weigh: the one being compacted, and its neighbours. `LoggedCopy` keeps no manifests, and is handed a view of them to compact. Manifests travel in pages of 2 MiB.

**Options that lost.** A larger cache only moves the limit. Sharing one decoded copy through weak references ends the 256 copies, but one country's hour with short epochs can still fill the heap by itself.

**Tests.** `LargeHourTest`, with an hour of over 16 MiB. Both of its cases failed before.

**Cost.** On a heap that is nearly full, manifests are decoded more than once. No format changes; a reply to `read-manifests` could always be partial.
