# cover-5: coverage was 0.5 to 0.9 with nobody missing

**Found by** the `record`, `proxies`, `feeds` and `leads` testers, all models.

| After | Cause | Fix | Test, in `TownCoverageTest` |
|---|---|---|---|
| An overload | Shed phones were charged as forgotten, and halved each epoch, though they had switched off. | For a carry after shedding eases, coverage is unknown. Then it is 1. | `afterAnOverloadItIsUnknownForACarryAndThenWhole` |
| A rolling restart | Only the proxies' memory said that a feed had closed. | The ledger lists the sources that are open, and no other is ever missed. Under the feed clock a feed may close after the last decision, so a closing is also an entry of its own. | `aClosedFeedStaysClosedThroughARollingRestart`, `aFeedThatClosesAfterItsLastEpochStaysClosed` |
| `--grace 0s` | The epoch was frozen before any feed could say what it had sent, so every feed looked stuck. | An epoch is frozen no sooner than 500 ms after its end. | `withNoGracePhonesThatSwitchOffAreNotMissing` |
| 10,000 short feeds | Closed feeds filled the proxies' table of feeds for an hour, so a later closing was not heard. | A closed feed is forgotten once the ledger knows of it. | `manyShortFeedsLeaveRoomToHearThatAnotherHasClosed` |

**Cost.** No estimate for a carry after shedding eases by over 0.02, which can also happen within a long overload. A grace under 500 ms no longer makes counts any fresher.
