# feed-56: a feed that can't fetch a longer opt-out list loses other phones

**Fixed.** A model tester ran a feed of 2,000 phones with a heap of 64 MB, and then added 800,000 ids to the cluster's list. The feed went on with its old copy, and said nothing.
The proxies left out each parcel that had a newly listed phone. A phone's parcel goes by its shard, so the same other phones were `unavailable` in every epoch. `status` named the source.

| Newly listed | Counted | Right | `complete` |
|---|---|---|---|
| 5 phones with late rows, and 5 with no fix | 1,521, for 45 s | 1,590 | `true`, with coverage 1 |
| Also 8 with good rows | 1,402, for 20 s | 1,582 | `true`, with coverage 1 |

No listed phone was counted. This was one run, on a build that judges each phone by its last sender, with 5 s epochs and a carry of 15 s. It was not repeated under today's rule for `complete`.

## Causes

`OptOutFollower` told of a failed fetch only until its first list had come. So a feed that could never hold the list went on for good, and lost a parcel for each listed phone.

The first guess at `true` was that the lost phones' marks were left out with the listed phone's. That was wrong. The feed declares its rows, the proxies see the loss, and the source fails the rule `lost`.
The phones were too few to show through the holdback, which hides a loss of [under about 160](../docs/reference/coverage.md). The same run was made at two sizes, with ten listed phones:

| Phones | Others lost | The answer |
|---|---|---|
| 1,600 | 56, or 3.5% | `true` |
| 8,000 | 323, or 4.0% | `false`, with coverage 0.97, from the first short epoch |

`StaleOptOutsTest` holds the source to that, under both rules for `complete`.

## The fix

| Option | Why not, or why |
|---|---|
| Only warn | With a real list nearly every parcel has a listed phone, so the feed would lose almost all that it reads, and a Kafka member would commit it. |
| Keep a Bloom filter | It leaves out phones that never opted out, and has a limit too. |
| Have the proxies name the listed phones of a refused parcel | Each new one costs its parcel an epoch, and listed phones go on leaving the feed. |
| **Stop sending** | Chosen. It is what a feed does at its start, and with a list of its own. Another member takes over its partitions, and the message says how much heap is needed. |

The library throws from `send` until the list fits again. Any other failure to fetch is tried again each second, and logged after 20 s.

**Cost.** One proxy with a list that is too long for the feeds stops them all.
