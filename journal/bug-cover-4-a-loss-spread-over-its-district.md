# cover-4: one town's loss was spread over its district

**Found by** the `record` tester, a model. The journal had it as a known limit.

**How it showed.** Two towns shared a district, and the feed of one died. Both read 0.92, for a true 0.02 and 1.

**Cause.** A manifest had one ratio of present to missing for each district. Its patches only said where the district's crowds were.

**Fix.** `CoverageCloak` sorts a district's patches by their noisy share of missing phones, and cuts the list where the shares differ by more than noise would make them, into four parts at most.
Each part is listed as a district of its own, with the same number. The stored format already allowed that, and the formula adds such entries up rightly, so no reader changed.
Patches with missing phones are now listed ahead of fuller ones without.

**Options that lost.** A missing count for each patch needs a new format, and the holdback would hide up to 100 phones in every patch: 30 tiles of a town could be off by 3,000. Fixed bands of shares
cut a uniform loss in two wherever it lay near a band's edge, and each part hides its own 100.

**Test.** `TownCoverageTest.aDeadFeedShowsInItsOwnTownAndNotInTheOther`. The class's other cases hold each town to its own truth.

**Cost.** During a partial outage storage learns which part a patch is in, which is one more noisy view of it. A loss is still spread over a tile, and over a district's unlisted phones.

**What stays.** The proxies know each missing phone's cell, so this is a limit of the format, and no finer one was built. Each finer patch would hide up to 100 phones of its own, and be one more noisy view of a place.
`CoverageLimitsTest.aLossShowsInItsOwnPartOfATile` is expected to fail.
