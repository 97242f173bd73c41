# ops-7: `set bbox` and the upgrade change closed answers

**Found by** the `storage`, `partner` and `backup` testers, all models.

**How it showed.** After the service area was widened, questions about closed epochs from before got other answers. Stored counts themselves did not change.

| Question | Change | Test |
|---|---|---|
| A heat map with a fine `cell`, or a count with a long outline | 200 becomes 400 | `RulesByEpochTest.aClosedHeatMapIsStillAllowed` |
| A heat map of a gap | Another grid, also after the upgrade from 0.3.0 | `aClosedHeatMapOfAGapStaysAsItWas` |
| A count across the old edge, in a gap | `clipped` turns false, but not on a gateway that has cached it | `aClosedCountInAGapStaysClipped` |
| A heat map of the new ground | 422, where a count gives a gap | `aHeatMapOfGroundThatWasNotServedIsAGap` |
| CAMARA's density of a cell on the old edge | 5,011 a km² became 4,063 | `DensityTest.aClosedDensityOnTheEdgeStaysAsItWasWhenTheServiceAreaWidens` |
| (From reading.) CAMARA's device count of an area that was under half served | `AREA_NOT_SUPPORTED` became a count | `DeviceCountTest.aClosedPeriodsStatusStaysAsItWasWhenTheServiceAreaWidens` |

**Cause.** A question was read, and held to the limits, in the newest epoch's frame, before its time was known. A gap had no frame of its own, so it kept that one.

**Fix.** `EpochFrames` gives a window the frame of its last published epoch, and every route reads its question in that. An epoch without a manifest has the catalog's rules for its hour,
or version 1's if the next manifest is of version 1. A shape that this frame does not serve at all is read in the first later one that does, and is a gap. CAMARA's density divides each hour by the ground that was served in it.

**Not chosen.** The catalog's rules alone: the catalog does not know when the upgrade was. The manifest before a gap: it expires.

**Cost.** A count in an older frame takes one more step off the loop. A question that ends in a long gap reads the summaries up to the next manifest. A mistake in a heat map's size or a CAMARA area's
length is reported after one in its time.
