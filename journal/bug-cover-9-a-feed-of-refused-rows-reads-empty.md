# cover-9: a live feed whose rows were all `future` or `invalid` read as an empty town at coverage 1

**Found by** the `clients` tester, a model.

**How it showed.** A feed's timestamps jumped an hour ahead, or its phone column turned to `NULL`. The feed refused every row, and its town read 0 at coverage 1.

**Cause.** That of [cover-2](bug-cover-2-a-lagging-feed-reads-empty.md): the feed truthfully said that it had sent nothing.

**Fix.** The same rule. Under the wall clock an open source without a report is failing, whatever the reason, once many of its phones fall silent or a carry has passed.

A feed also tells the proxies how many rows it refuses without a [notice](bug-cover-2-a-lagging-feed-reads-empty.md). The ledger keeps each source's usual share of those. A share that is 1% higher is a trouble,
and lasts while it silences phones. No more than that share of the source's phones is missing, so those that switch off meanwhile don't add up.

`feed` exits with 2 if every row is invalid, not counting those that `--from` and `--to` leave out.

**An option that lost.** A fixed threshold: real feeds have a steady share of bad rows, which keeps nobody out who was ever counted.

**Tests.** `TownCoverageTest.aFeedThatRunsBehindOrAheadLacksThePhonesThatItRefuses`, an hour ahead. `RefusedReportsCoverageTest`, and `LossesTest.anInputWhoseWantedRowsAreAllInvalidFails`.

**Limits.** A feed's next run that refuses most of its reports makes coverage [unknown](bug-cover-18-a-next-run-that-refuses-everything.md). The `v-cover` tester, a model, showed that one which refuses 45% reads 4,650 of 8,500 at coverage 1 (`CoverageLimitsTest.soAreThoseThatANextRunRefuses`, expected to fail).
A lower share would take a steady share of bad rows and an evening's drift for such a run. In any other feed, phones that were refused from the start are never missed:
the proxies get only a number of rows, as they do for stray copies that keep nobody out. `CoverageLimitsTest.phonesWhoseClocksAreAheadFromTheStartAreMissing` is expected to fail. Nor is a share that creeps up by under 1% an epoch. In a long trouble the missing are placed among all of the source's silent phones.

**Closed by [named sources](named-sources.md).** Refused rows are declared from a run's first, by part and by tile. A town that is refused from the start is never complete, even as under 1% of its source (`BadRowsTest`, `RunsTest`). The tests named above this paragraph went with the old design.
