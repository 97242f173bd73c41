# ops-8: a shorter retention deleted nothing for two weeks

**Found by** the `storage` and `nodes` testers, both models.

**How it showed.** Hours after `set retention=2h` on a cluster made with 92 days, every hour was still stored and answered, while `/v1/info` said `2h`.

**Cause.** The expiry mark gains at most a minute an epoch, so that [no clock can empty the history](time-and-gaps.md). It started 92 days back, and took the operator's change for a jump of the clock.

**Fix.** When the retention falls, the mark may move by that much at once, on top of its minute. What it lags for a clock that jumped, it goes on lagging.
The fall counts an hour after it comes into force: a change can be decided just after its hour has begun, and no decision would then see it happen.

**Not chosen.** Moving the mark straight to where the clock says, once the retention has fallen: a clock 40 days ahead would expire 40 days too many.

**Test.** `ExpiryMarkTest`.

**After an upgrade,** the first decision also takes what the earlier release still owed: each fall, less a minute for every epoch since. One that was made up long ago gives a wrong clock nothing.

## A fall that the history had not grown into

**Found by** the developers, who are models, by reasoning.

**How it showed.** In a test, 92 days were lengthened to 200 and shortened to 100, under an accepted clock that was 40 days ahead. The mark followed that clock.

**Cause.** The mark does not move back for a longer retention, yet it was allowed the whole fall.

**Fix.** One rule: the mark is where the retention puts it, less a *lag*. The lag grows by every epoch that is skipped, and shrinks by a minute with each decision.
The last mark shows the lag, unless the history is shorter than the retention. From version 6, the manifest then states it.

**An option that lost.** Bounding the jump by the history that is held fails if the clock went ahead first, since the skipped days pass for history. Before version 6 that is all there is.

**Cost.** A manifest's part of a few bytes, for a sixth as long as an outage lasted, and only while a longer retention fills.

## Recordings that are days apart

**Found by** a model tester. Under the feed clock, four hours after `retention=2h` came into force, data of 28 hours before was still stored and answered. Every night between two recordings had passed for a wrong clock.

**Fix.** A replay's skip of up to a day, or the retention, adds no lag; `feed` crosses such a hole unasked. The first fix allowed only a day, and a tester's weekends defeated it.
A shorter retention ends the lag of earlier leaps.
With no lag at all under the feed clock, one wrong `--to` would empty the history.

**Tests.** `aReplayThatSkipsAWeekendKeepsOnlyItsRetention` and `aReplaysLongLeapExpiresNothingUntilAnOperatorShortensTheRetention` failed first.

**Cost.** A recording whose times are all ahead, by up to the retention, expires that much early.
