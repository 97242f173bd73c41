# leak-30: a region can really hold under k phones

Open.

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
