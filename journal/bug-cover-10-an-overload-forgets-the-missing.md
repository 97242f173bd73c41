# cover-10: an overload made the proxies forget a dead feed's phones

**Found by** the `record` tester, a model.

**How it showed.** With a feed dead, the whole area rightly read coverage 0.398. After 25 s of overload it settled at 0.603.

**Cause.** Shedding drops a phone's table entry, to free its memory. A live phone comes back with its next report, and a missing one never does.

**Fix.** When shedding eases, the tables count as having forgotten phones, [as after a restart](bug-cover-3-coverage-guessed-after-restarts.md). The ledger knows how many the dead source had, so coverage is unknown until they are back.

**Option that lost.** Sparing the missing when shedding: full tables are shed too, and must be able to shrink.

**Test.** `TownCoverageTest.anOverloadDoesNotMakeADeadFeedsPhonesFewer`.

**Cost.** A dead feed and an overload together leave every area without coverage until the feed is back or replaced, or for an hour.
