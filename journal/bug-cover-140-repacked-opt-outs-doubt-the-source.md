# cover-140: opt-outs after a parcel was packed make its source incomplete

**Found** by a new tester, which is a model, in [feed-58's fix](bug-feed-58-an-opt-out-blocks-other-phones.md), twice. A batch feed of 1,000 phones, with no carry, was paused for 5 s while 300 opted out.
The counts were right, but `false` for three epochs and then `null`. With no pause, or with 100 opt-outs, they stayed complete. 0.7.0 lost the whole parcels.

The fix's own test had shown it, and its assertion was narrowed to pass. The tester's review had that put back.

**Likely cause.** `Sender.repack` drops the listed rows without accounting for them as left out, as the feed's filter does.

**Open.** No fix was tried. `ChangingOptOutsTest.evenWithNoCarry` is marked.
