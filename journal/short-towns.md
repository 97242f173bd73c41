# Towns that have too few phones once their feed is back

## The problem

[The last sender's rule](last-sender.md) keeps a phone missing while nobody vouches for it. But some never return, since they have switched off, so at some moment the rest must be given up: when a successor has most of them, or a sender vouches again.
That moment was judged by the source's total, with three patches for towns: shares of a tile's phones of 15%, 50% and 90%, the 128 fullest tiles, and the tiles of an upgrade. [cover-92](bug-cover-92-short-counts-that-could-be-seen.md) was what fell between them.

The tables know where the phones were that did not return. They can't tell a town that is lacking from an airport, whose phones never return either. What tells them apart is that the airport has its number again.

## The rule

**Missing phones pass for switched off only where their patch has its number again.**

- The `Census` has each patch's number. It follows the count, but never falls by phones that are missing: `max(now, min(before, now + missing))`. While tables are lost it stands still.
- Whenever phones are given up, each patch lacks the lesser of its missing phones and what it is short of that number. If that is over 2%, and 2% for each minute away, it becomes a `ShortTown`.
- Such a town is `false` until it has its number, if the run was killed or the town has emptied. Otherwise it is `null`, and its number falls by 2% a minute.
- A town that reaches its least number is awaited for one more carry, unless it has all its phones. It may still be filling.

So a sender is forgotten once its source has its number, and one town no longer keeps every other tile's switched-off phones missing.
The same list has the towns of an upgrade from 0.6.0, and the whole service area after one from 0.4.0.
[Later rules](ending-a-towns-wait.md) changed when a wait ends, and what a surge or lost tables excuse.

| Case | What stands in for the missing phones |
|---|---|
| The tables were lost | What the whole service area lacks, so that a crowd which moved is no loss. A town that has emptied counts even so. |
| A long carry, where a run is forgotten before its phones run out | The scan sums its run-outs by tile, in the last five minutes of that carry. They must be faster than 2% a minute. |
| One sender of several keeps too few phones, and vouches | Nothing. It has a `Fall` of its own, which is `null` only where the count has dropped. |

## Options that lost

These were reasoned, not built.

| Option | Why not |
|---|---|
| No memory: a tile's share of missing phones alone | Every station and airport would be `false` after each crash. |
| No memory: excuse as many as the successor's own run-outs in that tile | One epoch's are under the holdback, flights come in bursts, and lost tables have none. |
| A sketch of fixed size | All tiles change a little in each epoch, which buries one town's loss. |
| A `Fall` for every tile, whatever its senders do | It would see losses before a feed too. But each plane that leaves would cost `true`. |
| A census that always falls by 2% a minute | After lost tables, a stadium that had emptied half an hour before would be awaited until its next match. It falls so only while a loss may be under way. |
| Keep a forgotten run's phones missing for the whole of a long carry | All that switch off in an hour would count against the next deploy. |

## Bounds and cost

The census lists the patches that show through the holdback, with the draws that storage would see, and at most 262,144 of them. Each takes about four bytes, in the newest decision only.
So it does grow with the peopled map up to that bound, as the dense tiles and the blocks of the same entry do. At most 2,048 towns are awaited; more are merged into their squares, and then their districts.

A healthy feed loses `true` in one new way. If over 15% of one part's phones switch off at once, their towns are `null`, as they were if that part was a source.

## Wrong guesses

- A surge's phones are expected to go, so I first looked for no town while the source had a surge. But another town's feed, beside a dead one's missing phones, passed for one. Only the stopped sender's last epoch counts now.
- A dead sender seemed to vouch again when its source's doubt ended, and its town was awaited twice.
- I let a town's number fall by 2% of what was left. A third that switched off in a deploy then read `null` for over 20 minutes. It falls by 2% of the whole.
- A town was let go as soon as it had its least number. One whose phones were returning then read `true` for an epoch, with 14% still out.

## A town that flaps

A town of 300 whose feed stalled for 38 s in each 50 read `true` once, with 180 out. Its source was known to lack them, but neither they nor the 120 that stood showed in its tile.
A source's ground now has its missing phones too. `FlappingTest` failed before.
