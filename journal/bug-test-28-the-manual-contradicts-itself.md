# test-28: the manual contradicts itself

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Open.**

**How it shows.** A list of all promises found 23 places where two pages disagree, and 50 promises that ask less than they once did. [An earlier list](weakened-promises.md) has the older of those.

**Mended.** The pages now agree on closed windows, what a short count says, when a stopped feed shows and clears, how long positions and groups are kept, when an estimate is `null`,
a withheld row in CSV, visitors that fall, an area's id, the cold start, and the forecast's error. In those the product was right. `status --check` now reads every file, as its promise needs.

**These are still open.** The promises say "always" of a single cloak, of k real users, of opt-outs and excluded ground, and of counting again with no operator. Other pages give exceptions to each.
Nobody has gone through the 50 weaker promises.

**Test.** None.
