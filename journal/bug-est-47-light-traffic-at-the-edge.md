# est-47: light traffic at a place's edge is not in the range

**Found by** a reviewer, a model, while checking that the range holds both runs of [est-7's limit](bug-est-7-ranges-that-miss.md#stating-the-edge).

200 people stay at a place. In each of 30 epochs, 60 cars on a road outside have a fix just inside. The mean reads 262 (235 to 295). The test makes up the blocks, so no proxy ran.

**Cause.** `atEdge` is blank under about 90 phones, and `PlaceSample.atEdge` takes a blank for nobody. The visitors are spared, since their edge count is added to the stored `visits`.

| Option, neither built | Its likely cost |
|---|---|
| Let the range reach down by all that a blank can hide | Every place's `low` falls by about 90. |
| Add `atEdge` to the stored `present` | A third count with no floor of k. |

**Test.** `PlaceVisitorsTest.theRangeOfThosePresentAllowsForTrafficThatIsTooLightToBeStated` is expected to fail.
