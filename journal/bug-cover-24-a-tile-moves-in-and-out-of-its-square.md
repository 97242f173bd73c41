# cover-24: in an outage, a tile of about 100 phones shows through less noise than it should

**Found by** a model, by reading the privacy fix of [cover-4](bug-cover-4-a-loss-spread-over-its-district.md). It is not fixed.

**How it shows.** While phones are missing anywhere, each manifest lists tiles, and squares of 4 × 4 tiles for the phones of those that are too thin. A tile of about 100 phones is listed in some epochs only.
Each time it moves, its square's number steps by the tile's exact phones, and the square's slow noise stays. The mean step was taken for 200 tiles of 85 to 115 phones, with the real `CoverageCloak` and no phone moving.

| Outage | Moves | Error, in the root mean square |
|---|---|---|
| 5 minutes | 8 | 8.1 phones |
| 20 minutes | 26 | 7.1 |
| An hour | 74 | 6.2 |

One noisy number has a deviation of 15. A tile with under k phones is never listed, so this tells of no smaller group. But [the bound](../docs/reference/privacy.md#the-bound) does not allow for it. No observer of the study has measured what it gives away of one phone.

| Option, on paper | Why not |
|---|---|
| A square adds up its unlisted tiles' noisy numbers | Its deviation becomes 60, against a holdback of 80. Squares of about k phones would often be listed, and those with k − 1 never, which shows one phone. |
| A square has all its phones, less the listed tiles' noisy numbers | The same deviation, and each phone is in one more number. |
| Only tiles near the threshold add their noisy numbers | The move then comes at the new threshold, and shows the tile's noise itself. |
| A tile that has been listed stays so | The ledger has no field for that. |

**Test.** `CoverageCloakTest.aTileThatIsListedOnlyAtTimesShowsOnlyThroughItsOwnNumber` is expected to fail.

**Closed by [named sources](named-sources.md).** A square's number includes its tiles', each with its own noise, so listing a tile changes no other number. `PatchObserver` reads all three levels. The tests named above this paragraph went with the old design.
