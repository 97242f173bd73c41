# cover-80: a small loss was put on empty ground

**Found by** `PromisesIT.carryAndCoverage…`, on four quiet cores. In the last epoch of a takeover, a town of 9,800 phones read 0.9975 for 0.9774.
CI failed in the same test once, but its message was lost. The first guess was that CI's cores had been starved.

**Cause.** The record's manifest has 149 phones missing in the town's square, and none in any of its tiles. So a gateway put them on the rest of the square, where nobody was.
A square's loss was shared among its tiles only if it was beyond noise, which takes 159 phones. Any count that shows has as many, but this one had shown, and then lost the phones that had switched off.

**Fix.** If no child of a patch shows, its loss is no difference of noisy counts, and is always shared out. `PatchesTest` failed before.
It now allows half a group, and not one phone, since the tile's own count corrects the guess in whole groups. That is looser, but a loss that went to empty ground would be off by 100 or more.

**Cost.** None was found. The guess is made from numbers that are stated anyway.
