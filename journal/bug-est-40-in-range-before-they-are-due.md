# est-40: after a fault, a range holds those who can't be due yet

**Open.** **Found by** [a check of the changed tests](checking-the-limits.md#the-fault-tests), by a model. It is a regression from 0.4.0.

**How it showed.** A place has a `min_stay` of 30 epochs, and 500 staff. Epochs 100 to 109 are a gap, in which 2,500 come. None of those can be due before epoch 130.
Release 0.4.0 had a `high` of at most 620 until then. Now it is about 3,050. The value stays near 500, and the range holds it.

**Cause.** From a fault until the place has settled, the proxies [state all who have yet to prove their stay](bug-est-35-unproved-stays-read-as-too-few.md#stating-the-unproved-stays), and the gateway adds them to `high`.
The notes don't say when the fault began. Release 0.4.0 worked that out from earlier epochs, so a window expired with the hour before it.

**A fix that was not tried.** The proxies could leave out a phone until a `min_stay` after the earliest time at which it can have come. They would have to know that time through shedding, failing sources and lost tables.

**Tests.** `UnprovedStaysTest.norAreTheyInTheRange` is expected to fail. `thoseWhoCameInAShortGapAreNotInTheValueBeforeTheyAreDue` holds the value, and the range's top.
