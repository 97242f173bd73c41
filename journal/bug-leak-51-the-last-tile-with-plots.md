# leak-51: one phone can decide whether a tile's spread is measured

**Found by** a model, which read all that completeness depends on after [leak-42](bug-leak-42-one-phone-shows-in-completeness.md). It was shown on the real `Judgement`, and not on real processes. **It is open.**

**How it shows.** Over 2,048 tiles have missing phones, and one with an uneven loss is at the cut. One more missing phone there changes its stored `spread`, under 10 secrets of 10.
The same holds for counted phones, in a cloaker's share of a country. It takes a loss of 160 phones in that tile, and an observer who knows its exact rank.

**Cause.** So that no message grows with the map, `PlotCounts` keeps the plots of only the 2,048 fullest tiles, by their exact counts. Each scan, each cloaker and the leader make such a cut.

**No fix was tried.** These were reasoned:

| Option | What stands in the way |
|---|---|
| Rank by noisy counts | A scan has no holdback, and its draws would be on a report's path. |
| Measure only tiles that are far above the cut, by held-back numbers | The rank is of still phones, which no layer has. A country's other tiles would lose their `coverage`, or keep a wrong one. |
| Let the last decision name the tiles that get plots | That is the whole fix, since they are held back already. It adds to `Terms`, and a loss's first epoch would have no spread. |

**Test.** `LastPlotsTest`, marked.
