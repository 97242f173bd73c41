# est-83: in people, a point's visitors were under its own peak

**Fixed** from estimator 4. **Found by** a tester, which is a model.

**How it showed.** 2,000 phones spent one hour of six in a zone of scale 4, and the rest in one of scale 2. Asked alone, `people` was 8,000. As a series' only point it was 4,666.

**Cause.** Visitors are scaled by the mean factor, and then raised to the peak. A point had no estimate of its peak, so only the whole answer was raised.

**The fix.** A point's visitors carry that estimate, unseen, and `ScaledAnswer` raises both by one rule. `PeopleTest.aPointInSeveralZonesHasNoFewerVisitorsThanItsPeak` shows it. It costs one more estimate for each point with visitors.
