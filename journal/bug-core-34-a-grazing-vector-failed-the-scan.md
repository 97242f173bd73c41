# core-34: the scan called a right count wrong, where a vector grazed a circle

**Found by** `chaos --seed 22 --duration 2m`. The check was wrong, and the cluster right.

**How it showed.** A circle's visits over six old hours were 440.008, and the scan found 440.005. The old hours depend on the date, so `PromisesIT` could have failed by chance.

**Cause.** A circle's inflow is that of its polygon, and the scan has a finer one, so it allowed 2% of the inflow. Here the only inflow came from one vector that ran almost along the circle.
The scan itself gives 0.0078 people for the servers' 512 corners, 0.0053 for its own 1,305, and 0.0047 for 20,000.

**Fix.** The scan allows 2%, or what its margin of 7 cm at each end of an edge lets in, if that is more. For vectors that cross an edge it is far less than 2%.

**Test.** `ScanTest.aVectorThatGrazesACircleMayEnterItsPolygonOtherwise`.

**Cost.** None to the product. The checker allows more for a vector that grazes a circle.
