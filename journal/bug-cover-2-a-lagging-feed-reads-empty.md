# cover-2: a feed that ran behind, or died of an error, showed an empty town at coverage 1

**Found by** the `record` and `feeds` testers, both models.

**How it showed.** A feed whose reports reached it 40 s late refused them all, and its town read 0 of 8,272 at coverage 1 for as long as that lasted. So did the town
of a `throng feed` that exited because it could not write its verdicts.

**Cause.** A feed tells the proxies how many rows it sent, and rows that it refuses itself are not among them. So a feed that sent nothing had lost nothing. And the command
closed its feed on the way out of an error, which says that the phones are not to be missed.

**Fix.** Under the wall clock an open source without a report is failing, whatever it says. On an error the command abandons its feed, and does not close it.

For a report that it refuses as late, a feed sends a *notice*: a row with the phone and its position, which counts nowhere. For as long as a report of that moment would stand, the phone is
missing unless it is counted. So is one whose report comes in the last epoch that can take it: with a lag of 26 s nothing is refused, yet phones that report every 20 s are out half of the time.

| Option | Why not |
|---|---|
| A source fails if it refuses over a third as late | The first fix. A smaller lag did not show, and a lower threshold would keep an hour of switched-off phones for a feed with a few stragglers. |
| Notices for `future` reports, and for any age | Phones whose own clocks are wrong would lower coverage for good, and CAMARA gives no answer under 0.99. A recording that is fed by mistake would load the proxies. These are [counted](bug-cover-9-a-feed-of-refused-rows-reads-empty.md) instead. |
| Only the notices of a phone's own source | A feed that [starts again with a lag](bug-cover-14-restarted-feed-that-lags.md) is another source. |

**Tests.** `TownCoverageTest.aFeedThatRunsBehindOrAheadLacksThePhonesThatItRefuses`, and `RefusedReportsCoverageTest`.

**Cost.** An open feed whose every phone really switches off at once is taken to have failed. Close it instead. A late report costs the proxies a row, once a phone and epoch, and
a feed or JSON request with such rows ends only when their epoch is published. If 1% of an area's phones are always too late, CAMARA has no answer there.

**A small lag.** A report that counted in two epochs was taken to be in time. With phones that report every 30 s, a lag of 12 s then read 1 for a true 0.8.
A report that misses its own epoch now shows its phone to be on for as long as the phone's last interval. Holding every such phone for a carry would lower coverage after each second try, within the budget.
`LateCopiesAndLagsTest.aSmallLagLacksThePhonesThatSeldomReport` failed before.

**What stays.** If only some of a feed's phones start to lag, nothing tells them from phones that have switched off until their first late report comes. The same holds if a lag ends by skipping reports.
`CoverageLimitsTest.phonesThatStartToLagAreMissingAtOnce` is expected to fail. Late reports can also make [phones that have switched off missing](bug-cover-15-late-reports-lower-coverage.md).

**Closed by [named sources](named-sources.md).** A feed whose newest time falls behind is incomplete in the epoch in which 1% of its phones have run out, and one that skips ahead has a hole (`BadRowsTest`). Some phones that start to lag before any late row has come are [a loss that nobody can see](../docs/promises.md#losses-that-nobody-can-see). The tests named above this paragraph went with the old design.
