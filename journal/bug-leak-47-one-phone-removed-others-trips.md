# leak-47: one phone removed about 200 of others' trips

**Fixed** from cluster version 8, for feeds of this release. **Found by** a tester, which is a model.

**How it showed.** Sixty parties of 11 each reported one point in a shop, with no accuracy, and one courier called at each. Flows gave 477 and 447 trips, and 673 without the courier. The noise's deviation is 20.

**Cause.** The twelfth phone makes a point [shared](bug-leak-38-a-cells-point-passes-for-gps.md), and the feed then sent the others' reports with no position. [The proof](flows-privacy.md#5-one-phone-changes-no-others-legs) needs that no phone changes another's legs. Its review had read only the proxies.

| Option | |
|---|---|
| Flows take no report that the rule could refuse | A feed with no accuracy would have no flows. |
| No shared points while flows are on | A mast's point would be a region of 100 m again. |
| A noisy threshold | It must act between 12 phones and k, which costs more ε at one point than a day has. |
| A side table of such fixes | It would have to repeat renewal, the carry and the anchor exactly. |
| **The entry takes the fix, and the counts leave it out** | |

**The fix.** The feed sends the position with the heading `Rows.SHARED_POINT`. While flows are on, the entry takes it as a fine fix, so the sweep and the [sightings](flows-trails.md) are those of a phone that is alone there.
The report is still `inaccurate`, and its phone is in no cell and no place. While flows are off, the proxies treat it exactly as before.

**Tests.** `TrueLegsTest` gives seeded days the same rows whichever reports are marked. `FlowSweepTest` has the verdict and the counts, and `SameBytesTest` now mixes such rows in. The tester's case gives 669 for 660.

**Cost.** With flows on, a shared report replaces its phone's older position at once, where that used to stand for a carry. Masts that state no accuracy now give trips between their zones, and visits to a flow place that holds one.
A coarse fix that confirms such a position takes the mark off, and leaves its own doubt. A feed of 0.7.0 still withholds the position, and the proxies can't tell that from a poor fix.
