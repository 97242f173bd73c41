# cover-61: a feed that is short of a core declares a hole

**Found by** a model, which ran the load of `PromisesIT.stoppedFeeds…` again and again on three busy cores.

**How it showed.** A healthy source read `false` for five epochs, for a `hole`, while 1% of its phones switched off. The record had no gap of over 0.2 s in its rows. One feed had sent 482 rows an epoch late just then.

**Cause.** A row's arrival was the time that the feed's loop had last seen, and its own time was capped by that. If the loop stood still while the caller's thread went on, the times jumped when it woke.
That is from reading. The same stall shows it in simulation.

**Fix.** A row that is over 0.2 s ahead of that time has the clock read anew (`ArrivalClock`). A stall of over 2 s still leaves a hole, since the feed then no longer trusts its time.

**Cost.** One reading of the clock for each row of a phone whose clock is fast. It was not timed.

**Test.** `SwitchedOffPhonesTest.evenJustAfterAFeedsOwnThreadWasShortOfACore` failed before.
