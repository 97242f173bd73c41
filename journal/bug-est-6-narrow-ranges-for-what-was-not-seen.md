# est-6: narrow ranges for what was not seen

**Found by** the `partner` tester, a model.

**How it showed.** 45 held-back people read 0 (0 to 2). 48 stops in one question read 7,138 (6,967 to 7,310) for 12,226. With a feed that has no velocities, 11,733 visitors read 2,918 (2,734 to 3,101).

**Cause.** Each variance was a share of what was seen, so seeing nothing gave certainty. And a long outline was taken for a broad area, whose held-back people need not be shared out to single cells.

**Fix.** A `Figure` tells how many compact pieces a shape comes to. The outline of one piece sets the depth, pieces err alike, and each may hide a crowd that is held back, as far as `max` allows.
The range of visitors holds everybody present being on the move. Lost coverage widens `high` in the same spirit.

**Tests.** `AreaEstimateTest.groundThatReleasedNothingMayHoldACrowdThatIsHeldBack`, `manyStopsInOneQuestionAreAsTheyAreOneByOne`, `peopleWithoutVectorsMayBeWalkingThrough` and `theRangeAllowsForLostReports`.
The stops now read 10,698 (8,846 to 12,550), and the walkers 2,975 (2,664 to 12,855).

**Feeds with and without velocities.** At first each entry that was seen ruled out ten that were not, which is wrong if it came from another feed: 60,000 visitors read 27,924 (23,071 to 33,041).
Now nothing rules them out. `AreaEstimateTest.peopleWithoutVectorsMayBeWalkingBesideSomeWhoHaveThem` was expected to fail until then.

**What is left.** Storage can't tell standing from no velocity, so the value stays low, and CAMARA's device count has no range. The range allows for walkers, not for drivers:
`AreaEstimateTest.peopleWithoutVectorsMayBeDriving` is expected to fail. Holding those would make every area's range eight times as high. It needs the proxies to publish
how many reports had no velocity, which the wire format does not tell from a speed of 0. That was not tried.

**An attempt that failed.** Holding drivers at 12 m/s only where no vector entered the area in the whole window. In Halvern at 400,000 phones, on seed 1, the rows of 500 people or more kept their widths.
But quiet 1 km squares, which already held 88%, went from 124% to 175% wide. And one vector from any other feed would switch it off, so it would not make the range true.

**Cost.** Holding the walkers took the median width of visits to 250 m squares in Halvern, at 4 million phones, from 257% to 323%. No other row of 100 answers grew by over 5%. A crowd that really stands has the same wide range of visitors. An area of many pieces is followed to single cells, which takes storage longer.

## Stating the phones with no velocity

A report whose velocity is unknown now has a mark on the wire, and the manifest [states how many such phones there are](stated-facts.md). A phone that gives a speed under 0.5 m/s and no heading is known to be still.
The range of visitors holds twice their share of the area's people driving through, so `peopleWithoutVectorsMayBeDriving` passes. With none stated, the range is as it was.

**Still open.** The count is of the whole service area. A small feed with a town to itself is far over twice its share there: `soMayThoseOfASmallFeedThatHasATownToItself` is expected to fail.
Taking every such phone to be in the area would hold that, but one phone in a hundred with no velocity would then widen every area of a city eightfold. It needs the count by squares, or by source. That was not built.

## Stating where they are

**Fixed.** A manifest now lists the tiles whose phones with no velocity are over twice their overall share, with that *surplus* held back (`NoVelocityPatches`). What no tile lists is pooled in its square of 16.
An area's range holds the surplus of every patch that it meets being in cars. A feed that is spread evenly has no surplus, and widens nothing more than before.

| Option that lost, on paper | Why |
|---|---|
| A count for each source | It says nothing of where, so one small feed widens every area |
| The plain count in each tile | One phone in a hundred is 300 in a city's tile, which would widen every small area there |
| That count and the tile's total | The total is one more reading of every phone. The surplus moves by only twice the overall share for a phone that has a velocity. |

**Cost.** The simulated phones all have velocities, so no row of the study can change. A phone with none is in two more noisy counts, each a quarter of a pool; no observer was run for them. A surplus under about 180 in a square is blank.

**Tests.** `AreaEstimateTest.soMayThoseOfASmallFeedThatHasATownToItself` and `thatFeedWidensNoOtherTown`, `VaguePhonesTest.aTownWhereNoneHasAVelocityIsListed`, and `VagueCloakTest`.
