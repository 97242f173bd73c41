# feed-56: a feed that can't fetch a longer opt-out list loses other phones

**Open.** A model tester ran a feed of 2,000 phones with a heap of 64 MB, and then added 800,000 ids to the cluster's list. The feed went on with its old copy, and said nothing.
The proxies left out each parcel that had a newly listed phone. A phone's parcel goes by its shard, so the same other phones were `unavailable` in every epoch. `status` named the source.

| Newly listed | Counted | Right | `complete` |
|---|---|---|---|
| 5 phones with late rows, and 5 with no fix | 1,521, for 45 s | 1,590 | `true`, with coverage 1 |
| Also 8 with good rows | 1,402, for 20 s | 1,582 | `true`, with coverage 1 |

No listed phone was counted. This was one run, on a build that judges each phone by its last sender, with 5 s epochs and a carry of 15 s. It was not repeated under today's rule for `complete`.

**Cause.** `OptOutFollower` tells of a failed fetch only until its first list has come. Why the answers read `true` was not traced.
A likely reason is that the proxy gives a receipt for the whole batch, and that the lost phones' marks share a parcel with the listed phone's, and are left out too.

No fix has been tried. The proxy that leaves out a parcel knows its size and sender, and could declare that loss itself. The feed should warn.
