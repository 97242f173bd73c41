# cover-140: opt-outs after a parcel was packed make its source incomplete

**Found** by a new tester, which is a model, in [feed-58's fix](bug-feed-58-an-opt-out-blocks-other-phones.md), twice. A batch feed of 1,000 phones, with no carry, was paused for 5 s while 300 opted out.
The counts were right, but `false` for three epochs and then `null`. With no pause, or with 100 opt-outs, they stayed complete. 0.7.0 lost the whole parcels.

The fix's own test had shown it, and its assertion was narrowed to pass. The tester's review had that put back.

**A wrong guess.** `Sender.repack` was blamed, for not declaring the listed rows as left out. But the same two epochs were `false` with no opt-out and no pause, when a tenth of the phones simply switched off.

**Cause.** A batch feed vouches through its usual pause, but for at most a carry less an epoch. With no carry that is nothing. So one whose batch came before the epoch's middle was always behind, and every phone that went was missing.

**Fix.** It may also vouch to the end of its newest row's epoch, if its runs have spoken after that end. A feed that is killed in the middle of a batch has not, so the rest of that batch is still missed.

**Cost.** With no carry, a batch that lacks under 15% before it reaches the feed reads `true`. That was already so for a batch after the epoch's middle, and under any carry: it is the first of the losses that nobody can see.
The tester's 300 of 1,000 are over 15%, so they should be `null`, as any such fall is. That was not run.

**Test.** `ChangingOptOutsTest.evenWithNoCarry`.
