# leak-30: a region can really hold under k phones

Open.

**Found by** [the census of regions](observers.md#regions-that-really-held-fewer-than-k-phones): three of 576,033 held 19 phones.

**Cause.** k counts reported positions. A crowd at rest just outside a cell has enough fixes stray in to pass the holdback.

The same reports could come from phones that are where they say, so no rule on reports can promise never. Demanding k fixes well inside each region would make it far rarer.
That takes a second count for each cell in every tally, and leaves crowds along an edge to larger regions. It has not been tried.

**Test.** `ObserversTest.aCrowdJustOutsideACellMakesNoRegionOfIt` is expected to fail. Its 500 phones make a region of a cell with nobody in it.
