# cover-43: some losses that can be seen read complete

**Found by** a model, in [the audit of 0.5.0](audit-of-0.5.0.md).

**How it shows.** A feed that dies within a carry of its start is forgotten, and its town reads 0 and `true`. So do up to 160 phones in each tile, and a brief hole under a long carry.
By reasoning, so does a small unnamed feed that dies under a carry of over five minutes while the others grow, and a sole feed that is followed by another town's.

**Cause.** A young run is taken for somebody's trial, so that a stray request does not keep a source incomplete for good. The holdback hides small numbers in each tile.

**Open.** No fix has been tried. A young run could stay expected if it brought many new phones.

**Test.** `SmallSignsTest.aYoungFeedThatDiesIsMissed`, which is expected to fail, shows the first case.
