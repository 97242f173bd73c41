# leak-30: a region can really hold under k phones

A limit, by [the review](review-of-limits-for-0.6.0.md).

**Found by** [the census of regions](observers.md#regions-that-really-held-fewer-than-k-phones): three of 576,033 held 19 phones.

**Cause.** k counts reported positions. A crowd at rest just outside a cell has enough fixes stray in to pass the holdback.

The same reports could come from phones that are where they say, so no rule on reports can promise never.

**Test.** `ObserversTest.aCrowdJustOutsideACellMakesNoRegionOfIt` is expected to fail. Its 500 phones make a region of a cell with nobody in it.

## An attempt: a fix at an edge starts in a wider region

A second count, of fixes well inside, would need a holdback of its own. So the prototype has none: a still fix joins the first pool whose region it is 5 m inside, or else the tile's.
It was patched into `TileCloak`, with four spare classes for those levels, and run through the census and `PastTrial` (seed 1301, two-minute windows).

| | Shipped | With the rule |
|---|---|---|
| Regions under k, in Halvern at 4 million | 3 of 576,033 | 0 of 523,235 |
| In an outage | 1 of 255,739 | 0 of 233,631 |
| The crowd 2 m outside that makes a region of an empty cell, if fixes are 5 m off | About 380 | About 1,400 |
| If they are 10 m off | About 300 | About 590 |
| Median error of 500 m squares at 400,000, Halvern / Port Ansel | 7.1 / 5.6% | 8.6 / 7.0% |
| At 4 million | 5.8 / 4.2% | 6.6 / 4.2% |
| Of 1 km squares at 4 million | 3.0 / 2.5% | 3.1 / 2.6% |

It was not kept. It makes the bug rarer, but a larger crowd or poorer fixes bring it back, and it does nothing at a tile's edge. All three regions were one cell, so the census says little of how much rarer.
Small areas pay for it everywhere. A cluster with seven speeds also has no spare class in its tallies.

## A second attempt: only where most fixes lie along an edge

The review suggested that rule for just those cells in which over half of the still fixes are within 5 m of an edge. It was measured in the same way.
The crowds are those that make the region under half of 20 secrets.

| | Shipped | With the rule |
|---|---|---|
| Regions under k, in Halvern at 4 million | 3 of 576,033 | 0 of 574,711 |
| In an outage | 1 of 255,739 | 1 of 255,036 |
| The crowd that makes a region of an empty cell, if fixes are 5 m off | About 300 | About 1,340 |
| If they are 10 m off | About 250 | About 250 |
| Median error of 500 m squares at 400,000 | 7.1 / 5.6% | 7.6 / 5.5% |
| At 4 million | 5.8 / 4.2% | 5.8 / 4.2% |
| Secrets under which one more phone switches a region off, among 70 at an edge and 70 inside | 0 of 200 | 197 of 200 |

It is nearly free, but was not kept. "Mostly" is an exact function of one phone, so an observer with phones of its own sees a neighbour come and go.
A holdback of its own might mend that, and was not built. The rule would still do nothing for poorer fixes.
