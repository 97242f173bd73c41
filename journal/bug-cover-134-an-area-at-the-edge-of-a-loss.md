# cover-134: an area that just crosses the edge of a loss is off by over 0.02

**Found by** [cover-121](bug-cover-121-the-last-phones-of-a-returning-feed.md)'s runs, after which the checker held such an area to 0.05. **It is open.** P3 allows 0.05 there, but the checker of 0.6.0 demanded 0.02.

**How it shows.** An area has a town of 10,000 that lost a tenth, and 100 phones of a district that lost none. Its `coverage` is up to 0.028 too high. From a loss of about 11%, it has none.

**Cause.** No patch inside the spared district is listed, so a gateway gives the area its ground's share of that district's phones: 3,400, where it has 100.

**The fix to try.** The stored regions say where a district's counted phones are, and could give the area its share. That changes closed answers, so it needs a rule for new epochs. It was not tried.

**Test.** `EvenLossTest.soIsAnAreaWithAFewPhonesBeyondTheLoss`, marked. A first version, with a quarter of the district's ground, showed no error over 0.02: the number was withheld first.
