# feed-58: one opt-out blocked other phones' reports for a whole carry

**Found** by a tester, which is a model, on 0.7.0. The list changed while the feed was paused, or the cluster was down. 1,264 other reports were `unavailable`, `feed` hung for 165 s, and a Kafka member's offsets stood still.

**Cause.** A proxy left out a parcel with a listed phone, and answered `held`. The feed learned of that from the ruling, took it for a fault, and packed the same rows for the next epoch, again and again.

**Fix.** From version 8, a feed that has heard of a list submits by another call, whose answer names the batch's listed phones. The feed gives those the verdict `excluded`, and sends the other rows at once, in the same epoch.
It takes the old parcel out of its due rows, so the source loses nothing.

If an earlier send of the parcel may have arrived, the rows wait for its ruling, since each has one verdict. Rows that miss an epoch for any reason are now checked against the feed's lists, its own files too. That also ends the loop before `upgrade finish`.

| Other option | Why not |
|---|---|
| The proxy drops only the listed rows | A parcel's copies are compared by its name. Two proxies with different lists would hold different rows under one. |
| A bare receipt, "listed" | The feed would have to wait for the new list, which takes seconds for ten million phones. |
| A longer answer to the old call | Old feeds and other languages read one byte. |

**Tests.** In `ChangingOptOutsTest`, `aParcelThatWasPackedBeforeAnOptOutCostsNoOtherPhoneItsEpoch`, `aParcelThatMissesItsEpochGoesOnWithoutThePhonesThatWereListedMeanwhile` and `aReplayLosesOnlyTheListedPhones` failed first.
The tester's feed now ends 4 s after its input, or 6 s after a restart, with no report `unavailable`.

The first test at first asked for a source with no failure at all. With no carry, a tenth of a batch feed's phones that opt out at once make it `silent`, so the test asks only that no rows are `lost`.

Two older tests describe a feed that is never told the phones. They keep their assertions, and now submit as 0.7.0 does, through `BareReceipts`.

**Cost.** Such a parcel is sent twice. A feed of 0.7.0 still has the bug.
