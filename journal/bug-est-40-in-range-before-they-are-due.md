# est-40: after a fault, a range holds those who can't be due yet

**Fixed.** **Found by** [a check of the changed tests](checking-the-limits.md#the-fault-tests), by a model. It is a regression from 0.4.0.

**How it showed.** A place has a `min_stay` of 30 epochs, and 500 staff. Epochs 100 to 109 are a gap, in which 2,500 come. None of those can be due before epoch 130.
Release 0.4.0 had a `high` of at most 620 until then. Now it is about 3,050. The value stays near 500, and the range holds it.

**Cause.** From a fault until the place has settled, the proxies [state all who have yet to prove their stay](bug-est-35-unproved-stays-read-as-too-few.md#stating-the-unproved-stays), and the gateway adds them to `high`.
The notes don't say when the fault began. Release 0.4.0 worked that out from earlier epochs, so a window expired with the hour before it.

**Fix.** Each shard remembers when the latest run of faulty epochs began, and how many were waiting at each place just before (`UnprovedStays`). Until the run is a `min_stay` old, it states at most that many.
A gap's start is known. Shedding and a failing source are taken to begin a carry and an epoch early. After lost memory, a place's start, or a fault that it had not settled from, all are stated as before.

A mark on each delayed stay lost, on paper: a phone that is moving when it falls silent is forgotten, and so would its mark be.

**Cost.** One more small table for each shard, and no stored bytes.

**Tests.** `PlaceCloakTest.thoseWhoCameInAGapAreStatedOnlyOnceTheyMayBeDue` and `aSecondFaultHidesNobodyWhoCameInTheFirst` test the proxies.
`UnprovedStaysTest.thoseWhoCameInAShortGapAreInNeitherValueNorRangeBeforeTheyAreDue` tests the gateway, with a stand-in that follows the same rule.
