# feed-60: one proxy's overlong opt-out list stops every feed

**Fixed** from cluster version 8. It was found by a model's reading of the journal, as the cost of [feed-56](bug-feed-56-a-feed-that-cannot-fetch-the-list.md).

**Cause.** A feed leaves out the phones of every proxy's list, so it sent nothing while one of them did not fit its heap.

**Fix.** Proxies [name a batch's listed phones](bug-feed-58-an-opt-out-blocks-other-phones.md), and each screens by every proxy's list. So such a feed now goes on, or starts, with the lists that fit.
It sends a refused parcel again without those phones, and logs how much heap it needs. No listed phone is taken.

| Other option | Why not |
|---|---|
| A Bloom filter that fits | It leaves out phones that never opted out. |
| Keep the list on the feed's disk | Nothing about a single phone may go to a disk. |
| Ask the proxies about each phone before it is sent | It puts a round trip on every report's path. |

**Tests.** `StaleOptOutsTest.aListThatOutgrowsAFeedCostsNoOtherPhonesReports` was marked, and asked only that nothing is thrown. It now checks the count, the verdicts and `complete`, of a running feed and of a new one.
The test of a feed that stops keeps its assertions, at version 7.

**Cost.** A listed phone's reports then reach a proxy, which refuses them, as they do from a JSON client or while a feed's copy is behind. The manual had said that a feed never sends one.
With a real list nearly every parcel is sent twice. A list that is too long for the other proxies still stops them, since they could not screen.
