# leak-20: polygons side by side were refused, far within the stated limit

**Found by** the `t-clients` tester, a model. 23 × 23 adjacent squares meet at 572 places, and got 400 for meeting "more than 10000 times". So did 1,200 districts.

**Cause.** The guard that keeps a tangled area from stalling a gateway counted pairs of edges. A corner of four squares has twenty.

**Fix.** `Crossings` counts different places. Copies of one shape cross at the same places and still cost time, so the pairs keep a limit of their own, at twenty for each place.

**Tests.** `CrossingsTest.squaresSideBySideMeetOnceAtEachCorner` failed before the fix, and the tester's script now passes up to the limit on vertices. `copiesThatAllCrossAtTheSamePlacesAreTooTangled` holds the new limit.

**Cost.** A dearer area is accepted. The test with 160,000 meeting pairs takes half a second.
