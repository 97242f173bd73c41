# cover-4: one town's loss was spread over its district

**Found by** the `record` tester, a model. The journal had it as a known limit.

**How it showed.** Two towns shared a district, and the feed of one died. Both read 0.92, for a true 0.02 and 1.

**Cause.** A manifest had one ratio of present to missing for each district. Its patches only said where the district's crowds were.

**First fix.** `CoverageCloak` sorts a district's patches by their noisy share of missing phones, and cuts the list where the shares differ by more than noise would make them, into four parts at most.
Each part is listed as a district of its own, with the same number. The stored format already allowed that, and the formula adds such entries up rightly, so no reader changed.
Patches with missing phones are now listed ahead of fuller ones without.

**Options that lost.** A missing count for each patch needs a new format, and the holdback would hide up to 100 phones in every patch: 30 tiles of a town could be off by 3,000. Fixed bands of shares
cut a uniform loss in two wherever it lay near a band's edge, and each part hides its own 100.

**Test.** `TownCoverageTest.aDeadFeedShowsInItsOwnTownAndNotInTheOther`. The class's other cases hold each town to its own truth.

## Within a tile

That left a loss spread over its tile, and over a district's unlisted tiles. A model then measured it, with Halvern's phones at 17:25 and four outages of each shape. The areas were 1,200 squares of 8,000 to 64,000 phones, half of them around a lost phone.

| Phones | Lost | Off by over 0.02, before | At worst | Now | At worst | `null` |
|---|---|---|---|---|---|---|
| 400,000 | One side of a line | 36% | 0.21 | 0.2% | 0.028 | 37% |
| | 3 km around a phone | 39% | 0.26 | 0.3% | 0.030 | 45% |
| | 500 m around one | 8% | 0.05 | 0 | 0.009 | 5% |
| | Every other phone | 0 | 0.015 | 0 | 0.015 | 0.2% |
| | The same, ten minutes on | 0 | 0.015 | 0.5% | 0.022 | 9% |
| 4 million | One side of a line | 24% | 0.52 | 0 | 0.008 | 15% |
| | 3 km around a phone | 52% | 0.54 | 0 | 0.018 | 46% |
| | 500 m around one | 35% | 0.36 | 0.1% | 0.026 | 10% |
| | Every other phone | 0 | 0.014 | 0 | 0.014 | 0.6% |
| | The same, ten minutes on | 0.9% | 0.043 | 0.8% | 0.13 | 3% |

The rows of 4 million are from before `Neighbours`, and from when parts were exact sums. Many of the areas lie wholly on one side.
The `v-cover` tester, a model, ran four uneven losses on real processes. Of 1,611 answers about partly lost areas of 8,000 to 12,000 phones, 1,561 were `null`. In two of those losses, version 3 had given 626 of 891 within 0.02.
It also saw 0.984 for an area beside a loss that had lost nobody, which is no data to CAMARA.
The `v-record` tester, a model, found 4 of 56 answers off by over 0.02 in a dense town: a box on the dead feed's side read 0.751 for 0.695. That is not fixed.

**Fix.** A manifest that lists a loss has version 4.

| Step | Class |
|---|---|
| Tiles are chosen by how much the losses around them differ, and there is room for 1,024. In a country, the fullest tiles had taken every place. | `Contrasts`, `CoverageCloak` |
| The sealer asks the holders for those tiles' cells, and splits a tile where that puts 20 phones right. | `CoverageBuilder`, `CellCensus`, `TileSplitter` |
| Pieces are grouped by their shares before the cuts. The cuts alone took a few mixed pieces among hundreds for noise, so that more pieces made it worse: 44% off, against 22%. | `Parts` |
| A tile takes the share of the 5 × 5 around it, unless its own clearly differs. Without that, `v-cover` found 0.92 on both sides of a thin district, for a true 0.83 and 1. | `Neighbours` |
| An area whose coverage would depend on where in its patches the phones stand has none. | `CoverageDoubt` |

**Privacy.** A region is listed only with k phones and a holdback. Its deviation is twice a tile's, so the four levels together show as much as one more number. A phone in a listed tile is in no quarter's number and no rest's, so
none is in more noise's worth than one in an unlisted tile was already. What a split leaves over, and the counted phones of *nowhere*, are differences of other numbers. Every choice goes by noisy numbers. No observer of the study has measured this.

**A leak in this fix.** A part's numbers were its exact phones less a holdback, as they had been since the first fix. But noise moves pieces between parts while each part's slow noise stays, so each move showed the piece's exact phones.
`v-cover` read 0 to 14 phones in a split tile's rest to within about 4, in 20 minutes. Now only a whole district is an exact sum. Its smaller parts add up their pieces' noisy numbers, and the largest has what is left.
`CoverageCloakTest.aFewPhonesInASplitTileShowOnlyThroughTheTilesOwnNumber` holds that. A tile of about 100 phones [still moves](bug-cover-24-a-tile-moves-in-and-out-of-its-square.md) in this way.

| Lost | Why |
|---|---|
| Finer patches with no `null` | Up to 17% of the areas were still off. A patch needs about 200 phones, and 160 are 0.02 of 8,000. |
| `null` with no finer patches | Only cells can tell an even loss from an uneven one, so every area that cuts a tile would have had none. |
| A limit of 0.015 on the doubt | A quarter fewer nulls, and 2% wrong around a dead town. |
| The area's own count for its counted phones | It errs by 2 to 3% by itself, also where the loss is even and a ratio is exact. |

**Tests.** `PlaceOfLossTest.aLossShowsInItsOwnPartOfATile`, which was expected to fail before; `CoverageCloakTest`, `CoverageAnswerTest`, and the fixture `version-4`.
The checker works out the doubt by itself. It accepts either answer within a tenth of the limit, since a gateway measures circles in another way, holds every number that may be stated to the truth, and fails a `null` within the budget. It does not check that a `null` was needed, or that a patch had k phones.

**Cost.** The nulls above, each of which takes the estimate too, for as long as the outage lasts. While phones are missing, sealing takes one more call and up to 0.3 s, and a manifest up to 6 kB in Halvern.
Gateways allow for that, so a long question that is not cached asks for summaries two hours at a time, where it was 18.

**Thin ground** is still the worst. With about 150 phones in a tile and a loss on one side of a line, these shares of the stated coverages were off by over 0.02.
These figures are from before the doubt's term for noise, below.

| Lost on one side | Without `Neighbours` | With | At worst |
|---|---|---|---|
| 6% | 37% | 12% | 0.033 |
| 15% | 82% | 10% | 0.054 |
| 30% | 65% | 2% | 0.025 |
| All; two areas in three get `null` | 12% | 8% | 0.045 |

## The noise of patches

The `v-last` tester, a model, ran two of `v-cover`'s cities again after the privacy fix. Of the answers about partly lost areas that were not `null`, 29 of 64 and 8 of 38 were off by over 0.02, against 1 of 67 before that fix.
But each run has one secret. Over 24 secrets the fix made no difference: 74 of 921 and 75 of 663 were off, against 76 of 1,019 and 67 of 706 before it. With a twentieth of the holdback, none was.

**Cause.** A patch's loss has a deviation of 30 phones, and that decides which part it is in. An area of 10,000 phones has some 30 patches, so it is off by 0.011 in the root mean square. The doubt had no term for that.

**Fix.** `CoverageDoubt` has one. It is 0 for a district in one part, and for an area that holds all of a district's patches. It is also 0 for an area that reads over 0.98 or under 0.02, so CAMARA loses no answer.
Stored numbers are as they were. Each row has 4,800 squares, on 24 secrets that were not used to choose the term's form. Half have 8,000 to 12,000 phones, and half up to the whole town.

| Phones and loss | Stated, before | Off by over 0.02 | At worst | Stated, now | Off | At worst |
|---|---|---|---|---|---|---|
| 39,000; one side of a line | 1,460 | 14 | 0.027 | 1,334 | 0 | 0.020 |
| 24,000 in blocks; each its own share | 1,610 | 73 | 0.048 | 643 | 1 | 0.020 |
| 24,000; rising from west to east | 1,245 | 52 | 0.042 | 656 | 1 | 0.021 |
| 200,000; the same | 1,477 | 62 | 0.053 | 890 | 3 | 0.024 |
| 40,000; a quarter, on one side | 1,918 | 91 | 0.045 | 1,265 | 0 | 0.020 |
| 200,000; 30%, on one side | 3,304 | 11 | 0.041 | 2,252 | 0 | 0.020 |
| 100,000; 30% everywhere | 4,728 | 0 | 0.015 | 4,728 | 0 | 0.015 |
| Thin ground; 6%, on one side | 4,800 | 492 | 0.038 | 4,688 | 451 | 0.038 |
| Thin ground; 15%, on one side | 4,800 | 168 | 0.040 | 2,998 | 23 | 0.028 |
| Thin ground; all, on one side | 2,265 | 251 | 0.069 | 1,275 | 20 | 0.034 |
| Thin ground; 30% everywhere | 4,790 | 16 | 0.032 | 4,325 | 15 | 0.028 |

| Lost | Why |
|---|---|
| Making a region's quarters add up to it, shrinking them to its share, merging small parts, or finer cuts | At best a quarter fewer were off in the blocks, and as many or more in the other towns. |
| A limit of 0.006 on the old doubt | It is no measure of noise. In the large town with a rising loss, 51 of 406 were still off. |
| Counting only the shares that the area overlaps | An area within one mixed part got no doubt: 33 of 328 were off in that town. |

**Tests.** `CoverageCloakTest.anAreaInATownWhoseBlocksLostDifferentSharesIsRightOrHasNoCoverage` and `soAreNearlyAllInACrowdWhoseLossRisesFromWestToEast` fail without the term.
`aSmallerPartShowsNothingButItsPiecesNoisyNumbers` fails without the privacy fix.

**Cost.** The further nulls above, each of which takes the estimate too. Most of them replace a right number. Closed answers about version 4 manifests change in the same way.
Of 200 areas at an edge, 49 now get a number, where 64 did. A test asked for over 50, so that half of it, `overAQuarterOfSuchAreasGetANumber`, is now expected to fail.

**What stays.** An area that cuts the thin rim of a crowd can be off by 0.034, probably because the rest of a split tile is measured as the whole tile. `soAreThoseThatCutItsThinRim` is expected to fail, with 13 of 1,735 off.
A small loss in thin ground mostly stays one part, and so gets no doubt.

**What can't be fixed.** Two crowds in one cell, of which one is lost, give storage the same as one crowd that lost half. Telling them apart would name less than the minimum area, and `null` for both
would take every area's coverage in an even loss. `PlaceOfLossTest.aLossShowsInItsOwnPartOfACell` is expected to fail. A corner of about 200 phones that fared otherwise than its tile is within the holdback's noise in the same way.
A missing phone is also placed where it last was, however the crowd has moved since.

**Closed by [named sources](named-sources.md).** Any part of a tile that an incomplete source serves is `complete: false` (`PlaceOfLossTest`). `coverage` is now an estimate by tile, and `null` where an area cuts tiles whose losses differ too much. Cost: the old numbers by cell are gone. The tests named above this paragraph went with the old design.
