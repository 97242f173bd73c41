# ops-8: a shorter retention deleted nothing for two weeks

**Found by** the `storage` and `nodes` testers, both models.

**How it showed.** Hours after `set retention=2h` on a cluster made with 92 days, every hour was still stored and answered, while `/v1/info` said `2h`.

**Cause.** The expiry mark gains at most a minute an epoch, so that [no clock can empty the history](time-and-gaps.md). It started 92 days back, and took the operator's change for a jump of the clock.

**Fix.** When the retention falls, the mark may move by that much at once, on top of its minute. What it lags for a clock that jumped, it goes on lagging.
The fall counts an hour after it comes into force: a change can be decided just after its hour has begun, and no decision would then see it happen.

**Not chosen.** Moving the mark straight to where the clock says, once the retention has fallen: a clock 40 days ahead would expire 40 days too many.

**Test.** `ExpiryMarkTest`.

**After an upgrade,** the first decision also takes what the earlier release still owed: each fall, less a minute for every epoch since. One that was made up long ago gives a wrong clock nothing.

**What is left.** The mark does not move back for a longer retention, so if that is
shortened again before the history has grown into it, while the operator has accepted a wrong clock, the mark can follow that clock by up to the fall.
`ExpiryMarkTest.norIfTheRetentionThatFallsHadJustBeenLengthened` shows it, and is expected to fail. Bounding the jump by the history that is held was not tried.

**Cost.** No format changes.
