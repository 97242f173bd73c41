# cover-56: three losses read complete, though the promises don't excuse them

**Found by** a model's [review of the changed promises](review-of-limits-for-0.6.0.md#the-changed-promises-and-checks), by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A stopped unnamed run was forgotten once a later one had 85% of its phones | A run that began after the stop had its own limit | One limit of 99%. [cover-48](bug-cover-48-healthy-feeds-read-incomplete.md) says how a debt ends. |
| The same with 75%, under a long carry | Nothing allowed for a night's fall, so the limit was wide | 95%, less the steady fall of the phones that report |
| A brief or small run was forgotten even if it was killed | The ledger did not know how a run ended | `Part.closed`. A killed run that brought phones is no stray. |
| Ground that phones reached after the last census was not expected | Over a million phones, the census is sampled | If no table has the missing phones, districts within 100 m for each second since then read `null` |

**Tests.** `SuccessorsTest` and `YoungFeedsTest`, which failed before. The last row takes over a million phones, so `StaleCensusTest` judges one epoch from a made-up ledger. It fails without `Shortfall.addReach`.

**Cost.** One of several unnamed feeds that is killed, and restarts while over 1% switch off, reads `false` until the source has as many phones again.
A census is now taken in each epoch in which a part is handed over or a source is incomplete. Its time was not measured. All this needs cluster version 6.

**A brief feed under a long carry.** Under a carry of 330 s, a model tester killed a feed 8 s after it had taken over 12% of the phones. The source read `false` for four minutes, and then `true`.
That run came before the rule that a killed run with 200 rows is no stray. With the rule, the same script on a real cluster read `false` until its end, a minute after the phones had run out.
`SuccessorsTest.aFeedThatIsKilledJustAfterItTookSomePhonesIsMissedUnderALongCarry` fails without the rule.
