# est-21: phones with coarse fixes were left out of their city, and given to empty land

**Fixed, up to [a limit](../docs/reference/limits.md#estimates).** **Found by** the `t-clients` tester, a model.

**How it showed.** A quarter of a city's 20,000 phones had only coarse fixes. The city read 15,717 (15,128 to 16,422), and 5 km around a village of 500 read 1,380 (719 to 2,173).

**Cause.** Phones with no position are in the rest object, beside the people of blank tiles. `AreaEstimator` took all of them for the latter, and was sure of it.

**Fix.** Nothing stored tells the two apart, so the range holds both readings. It reaches down by what the area's blank tiles were given, and up by the area's part of the same phones.

**Test.** `AreaEstimateTest.phonesWithNoPositionMayBeInTheCityAndNotAroundAVillage`.

**Attempts that failed.** With no limit on the upward reach, a thin city's one crowd of 574 reached up to 3,262, which is every phone there. It is now at most half of the area's people, so it holds while a third of the phones have no position.
Adding the reach to the other errors widened every range in a small city, until `TrialsTest` found them too wide. It now counts only where it is the larger.

**A small, crowded area** still missed: 12,041 (11,940 to 12,156) for 16,000. Its part went by its share of the tiles, and was cut off at `max`. Going by its share of the people needs the epoch's total, which a gateway's summaries lack.
So the range now holds the largest share that it can have, but only of what the rest object has beyond two leftovers for each releasing tile (`AreaEstimateTest.phonesWithNoPositionMayBeInTheCitysCentre`).
The simulated cities have at most 48 beyond the first leftover from 200,000 phones on, against the 90 that it takes, so no row of the study can change. At 50,000 they have 69 to 126, and at 20,000 they have 147 to 286.

**What is left.** The value is as it was: `AreaEstimateTest.theValueHasThemToo` is expected to fail. With fewer such phones than that, a crowded area's range can still miss by their share.

**Cost.** Wider ranges where many tiles are blank: in a city of 20,000, `high` can be half as much again as the value. In the study's rows of 100 answers or more, no median width of those present changed. Its rows at 4 million phones were measured with the reach still added to the other errors,
which moved no such row's share in range by more than 0.3 points.

## Stating them

The manifest now [states the phones with no position](stated-facts.md), held back. They are taken out of the rest object before it is shared among tiles, and are shared out by people.
The centre in the test above now reads within 3% of its 16,000, and the village within 3% of its share (`whereTheyAreStatedTheValueHasThemToo`). Named places, which ignored such phones, are scaled likewise (`aPlaceHasItsShareOfThePhonesWithNoPosition`).
Older epochs keep the allowance above, in `UnstatedPositions`.

**The limit.** A phone with no position sends the same wherever it is. The range holds from none to twice the area's share.
