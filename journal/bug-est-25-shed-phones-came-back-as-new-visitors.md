# est-25: phones that were taken again after an overload were new visitors

**Fixed.** **Found by** the `t-clients` tester, a model.

**How it showed.** 3,000 people sat in a named place through a minute of overload. Their `distinct` count was 5,052, in a window that ended before the next ladder. The estimate was as high.

**Cause.** A shed phone's return is a visit, as `max` needs it to be. After the window's last ladder, every visit was taken for a new visitor.

**Fix.** `Shedding` finds those by whom the phones present grew in the minute after the share that is taken rose, as far as the rise explains them. The `count` and the estimate's value leave them out, and the range holds them.
The checker's `VisitorScan` has the same rule.

**Test.** `PlaceVisitorsTest.phonesThatAreTakenAgainAreNoNewVisitors`.

**Found in that** by the `v-est` tester, a model. A crowd that took another's place during the overload was taken off too: 1,000 visitors read 549, where the release had 923.
The rise now explains only the like of those who have been present since before the overload (`aCrowdThatTakesAnothersPlaceInAnOverloadIsNew`).

**Option that lost.** Going by the shares alone would take real arrivals off in epochs of version 2, whose shed phones stayed in their places.

**Cost.** The `count` of such closed windows changes.

**What is left.** A crowd so small that the overload leaves it blank still counts again, as do some of one that others pass through meanwhile. It can't be told from a crowd that was replaced. `aSmallCrowdThatIsTakenAgainCountsOnce` is expected to fail.
Its range does hold the truth: for crowds of 150, 200 and 280 it did in all 24 trials, while the value was up to double.

## Stating the returns

The proxies know which visits are returns, and now [say so](stated-facts.md). That covers a small crowd, a crowd that stepped out and one that fell silent, and `Shedding` is gone.
`ShedVisitorsTest.aSmallCrowdThatIsTakenAgainCountsOnce` passes. Under about 90 returns in a slot are blank, and the range allows for them.

**Cost.** Epochs with no notes take every visit in the minute after an overload for a return. So a crowd that replaced another in that minute is short in their `count` until the next ladder. Their range holds it.
