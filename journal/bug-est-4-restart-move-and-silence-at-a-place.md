# est-4: a restart doubled a place's visitors, a move dropped them, and a gap counted as a stay

**Found by** the `reports` tester, a model.

**How it showed.** 100 phones that stayed through `down` and `up` read 200 (192 to 208). A place that was given other ground under its name read 100 for 160.
One fix on each side of a four-hour gap counted as a stay of `min_stay`.

**Cause.** A window's parts were added whole, though those present at a cut are in both. The opposite held between shapes: a later piece's first phones were always taken off,
even on other ground. And `WatchedPhone` added a whole gap to a stay, since only an epoch without a report met the limit on silence.

**Fix.** `PlaceAnswers.join` counts those on both sides of a cut once, looking a `min_stay` past a restart. After a restart the range reaches down to the larger part, since nobody knows who returned.
`PeopleSum` takes a new shape's first phones off as far as the shapes overlap, and the range holds both extremes. A stay that is not yet a visit starts afresh after a gap longer than silence may be.

**Tests.** `PlaceVisitorsTest.thoseWhoStayThroughARestartAreOneVisitor` and `aPlaceThatWasMovedHasTheVisitorsOfBothGrounds`; `VisitsTest.aGapIsPartOfAStayOnlyIfSilenceWouldBe`.

**Options that lost.** Ending counted visits at a long gap too would empty every place with a `min_stay` after each one, though its phones had already proved their stay.

**The `count`.** At first only the estimate was mended. `count` now leaves out those present on both sides of a restart too, and a new shape's first phones only as far as the shapes overlap.
The two tests of `PlaceVisitorsTest` check it, and failed before: 1,877 for 1,000 across a restart. The checker's `VisitorScan` has the same rule for restarts.

**Found in that** by the `v-est` tester, a model. A place that was redrawn with a margin around the same 1,000 people read 1,647, where the last release gave 953. The overlap is now taken as a share of the smaller shape (`aMarginAroundAPlaceDoesNotCountItsCrowdAgain`).
And 1,000 people who replace 1,000 others while the proxies are down read 961, where it gave 1,886. Nothing stored tells that from a crowd that stayed, which is the usual case, so it remains: `twoCrowdsOnEitherSideOfARestartAreBothCounted` is expected to fail.

**Cost.** The `count` and `estimate` of stored windows that hold a restart or a move change. `min` and `max` do not.

**The margin again,** found by the `v-late` tester, a model. It had been mended in `count` alone, and the `estimate` was 1,779 (953 to 2,109) for 1,000. Both now go by `PeopleSum.kept`, and the test checks both.
That takes off no more than the old shape last held: with 3,000 others in the margin, 8,000 visitors had a `count` of 4,949 (`thoseInTheMarginAreNewVisitors`).
With a `min_stay`, `count` still had the crowd twice, as the `v-est` tester found: nobody is present in a new shape's first epoch. It now looks a `min_stay` on, as the estimate does (`aCrowdThatProvesItsStayAgainInANewShapeCountsOnce`).

## A restart in which the feeds take their time

**How it showed.** On a real cluster with 400,000 phones, 5,950 people sat in the stadium through a restart of all proxies, and `count` was 10,160.

**Cause.** The fix above took off those present in the first epoch after the restart. Feeds start in the middle of an epoch, so that epoch held a tenth of the crowd. The test had everybody back at once.

**Fix.** The cut takes off the smaller of the two sides' peaks. That needs no rule for when the feeds are back, and it also holds if one feed stopped long before the restart.
The same run now gives 5,795 for a true 5,923. `PlaceVisitorsTest.soAreThoseWhoseFeedsStopAndStartInTheirOwnTime` has both cases.

| Option | Why not |
|---|---|
| Look a carry past the restart | A feed that returns a minute later doubles its share. |
| Look to the first epoch with full coverage | After a restart coverage can be unknown for an hour, and `count` would rest on another estimate. |
| The larger part alone | A restart at noon would halve a station's day. |

**Cost.** At a place that people pass through, `count` loses up to one peak for each restart. Two different crowds on either side count as one, as before.

**That last is a limit.** The proxies may keep no phone on disk, so one crowd and two store the same bytes. `oneCrowdOrTwoOnEitherSideOfARestartAreBothInRange` shows the same answer for both, and that its range and bounds hold both.
It replaces the test that was expected to fail.
