# cover-43: some losses that can be seen read complete

**Found by** a model, in [the audit of 0.5.0](audit-of-0.5.0.md).

**How it shows.** A feed that dies within a carry of its start is forgotten, and its town reads 0 and `true`. So do up to 160 phones in each tile, and a brief hole under a long carry.
By reasoning, so does a small unnamed feed that dies under a carry of over five minutes while the others grow, and a sole feed that is followed by another town's.

**Cause.** A young run is taken for somebody's trial, so that a stray request does not keep a source incomplete for good. The holdback hides small numbers in each tile.

**A young feed: fixed,** beside other feeds of its source. It stays expected if it sent for an epoch, and the source lacks 200 phones without it. `SmallSignsTest.aYoungFeedThatDiesIsMissed` failed before.
The cost is that a trial of that size, under a running source's name, must be ended with `source retire`.

**Also fixed.** Each test failed before, and all but the thin losses need cluster version 6.

| Case | Fix | Test |
|---|---|---|
| A new source is killed, or falls silent | It enters the catalog, and counts where its phones were. A trial that does not close must be retired. | `YoungFeedsTest` |
| A feed is added on new ground, or an incomplete source reaches some | That ground is incomplete | `YoungFeedsTest` |
| Under 160 phones in each tile | A dead feed's phones and refused ones are also summed over larger patches | `SuccessorsTest`, `ThinLossesTest` |
| A small feed dies under a long carry | Its phones still stand, so any growth of the count is the others' | `SuccessorsTest` |
| A new town makes up the number of a dead feed that shared its ground | Phones on new ground don't count, if they are over a quarter of the dead feed's and the tables still have its own | `ThinLossesTest` |
| A sole feed is followed by another town's | A restart that brings strangers is watched until a census shows them on the old ground | `SuccessorsTest` |

**Still open.** An added feed's first epoch reads `true` if too few of its phones have reported to show.
So does a named part that is killed with half a second of rows unsent, at 97.5%. An independent oracle, by a model, found both.
A model tester found that a dead unnamed feed which shared its ground is forgotten if fast growth on that ground makes up the number. Nothing was tried: it looks like a failover while phones come and go.

An independent reviewer, a model, agreed that a next run that lacks phones, the brief hole and under 100 phones of a source [can't be seen](../docs/promises.md#losses-that-nobody-can-see).

**An oracle by another author.** A model wrote `RandomLivesTest`'s `CompleteOracle` from the manual alone. It failed 13 of 60 seeds before the fixes for new ground and successors, and 3 after them. Seeds 4 and 37 are marked tests.

- Seeds 37 and 58: a named part is killed just after it took half a second's rows, and restarts at once. Its town reads `true` at 0.975.
- Seed 4: a feed with no part starts on new ground a second before an epoch ends. The whole area reads `true` at 0.626.
- Seed 4 again: such a feed closes, and returns 30 s later. For one epoch its town reads `null` at 0.899, where `false` and a number are due.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. A dead sender's phones are missing by name, so growth makes up for none. A sender's first rows, and rows that it never declared, are seen in the tally.
