# ops-7: `set bbox` and the upgrade change closed answers

**Open. No fix has been tried.** Found by the `storage`, `partner` and `backup` testers, all models.

**How it shows.** After the service area is widened, questions about closed epochs from before get other answers. Stored counts themselves do not change.

| Question | Change | Test, expected to fail |
|---|---|---|
| A heat map with a fine `cell`, or a count with a long outline | 200 becomes 400 | `RulesByEpochTest.aClosedHeatMapIsStillAllowed` |
| A heat map of a gap | Another grid, also after the upgrade from 0.3.0 | `aClosedHeatMapOfAGapStaysAsItWas` |
| A count across the old edge, in a gap | `clipped` turns false, but not on a gateway that has cached it | `aClosedCountInAGapStaysClipped` |
| A heat map of the new ground | 422, where a count gives a gap | `aHeatMapOfGroundThatWasNotServedIsAGap` |
| CAMARA's density of a cell on the old edge | 5,011 a km² became 4,063 | `DensityTest.aClosedDensityOnTheEdgeStaysAsItWasWhenTheServiceAreaWidens` |

**Cause.** A question is read, and held to the limits, in the newest epoch's frame, before its time is known. A gap has no frame of its own, so it keeps that one.

**A fix to try.** Resolve the time first, and read the question in the frame of its last epoch. A gap's frame must then be one that never changes: the catalog's rules for that hour.
