# est-60: a crowd that changes over wide cells

**Found by** `./study NetworkStudy halvern/500000/sparse/104/14:30/70/2`. While 7,500 fans arrived, circles of 1, 2 and 4 km around the stadium read 58%, 27% and 10% low,
and their ranges held 57%, 43% and 34% of the time. From half an hour after a match, the 4 km circle reads 8 to 20% high; of 12 runs, four held only 55 to 83% there. While a stadium empties, every row holds 85%.

**Cause.** Positions are about nine minutes old on average, so counts lag. A manifest [named a tile](coarse-positions.md#ranges) whose share of recent fixes was 2.5 deviations off.
Under the holdback that takes a change of about 300 phones in one tile. A wide cell spreads 1,500 newcomers over six tiles, and none is named.

**First fix.** A change that is as sure as the range itself, 1.645 deviations, widens it. A tile is judged alone, and with 0.3 of each neighbour. The range reaches four times the change, where it reached two.
A cell is crowded from three times the usual load, and a manifest names 256 regions, not 64. All comes from the same held-back sums of one epoch.

**Tried.** A model of the ranges ran 1,728 settings on seven runs (seeds 104 to 108, 402 and 403). The width is the geometric mean, as a share of the value, for areas of 1,000 phones or more.

| Neighbours count | Deviations | Crowded from | Reach | Worst circle at the stadium | Width |
|---|---|---|---|---|---|
| 0 | 2.5 | 4 | 2 | 8% | 22% |
| 0.3 | 2.5 | 3 | 3 | 70% | 29% |
| 0.3 | 2 | 3 | 4 | 85% | 38% |
| **0.3** | **1.645** | **3** | **4** | 94% | 45% |

An allowance for every area, of 220 to 500 phones for each tile of its breadth, was never among the narrowest. A wider range beside every named crowd mended only the full stadium.

**Checked** with `NetworkStudy`. Only the first run was tuned on, and no run on `usual` or with 4 million phones.

| Run | Worst row | A range reaches down, and up |
|---|---|---|
| `halvern/500000/sparse/104/14:30/70/2`, before | 37% | 9%, 11% |
| The same, after | 94% | 15%, 19% |
| `halvern/500000/sparse/701/14:30/70/2` | 96% | 14%, 21% |
| `port-ansel/500000/sparse/702/14:30/70/2` | 96% | 16%, 19% |
| `port-ansel/500000/usual/703/17:15/70/2` | 95% | 12%, 11% |
| `halvern/4000000/sparse/704/14:30/60/3` | 96% | 17%, 43% |
| `port-ansel/500000/middling/705/14:30/70/2` | 95% | 14%, 17% |
| `halvern/500000/sparse/706/17:45/50/2` | 84% | 17%, 18% |

## The second fix

The last run was one look short, and chance named a tenth of all tiles, so a country filled the list. More seeds showed worse: 77% with 2 million phones, and 82% with 200,000.
Leaving out the crowds that a country's list had no room for took the stadium's rows as low as 0%.

| Change | Why, and what it gains |
|---|---|
| A coarse fix is recent for eight minutes, not two | Two fixes in three then have the mark, not three in ten, so a change stands twice as far out of the same noise. On nine runs, the narrowest range that held 85% fell from 33% to 26%. The test is 2.5 deviations again, and chance names one tile in 50. |
| The manifest states the change that an unnamed region may have, and every area allows for it | It is what the holdback hides, or the first crowd that a full list leaves out. It mends the last of a crowd, and the first. |
| A manifest names one crowd for each four tiles, from 256 to 8,192 | A country of 100 million has about 2,400, and one of 500 million 12,000, going by a fortieth of each. With 256 names and the rest allowed for, a typical range reached 87% each way. |
| Every area allows for a cell of 1.5 times its blur, not only beside a named crowd | A full stadium in a cell's corner is spread over four tiles, none of which is crowded. Its 1 km circle held 68 to 71%. |

A model of the ranges ran about 5,000 settings on 20 runs, two of them of feeds that report every five minutes. A first choice, from 14 runs, held only 80% on the next new seed; hence the last row.

| New seeds | Worst row | A range reaches down, and up |
|---|---|---|
| `halvern/500000/sparse/911/17:45/50/2` | 99% | 16%, 27% |
| `port-ansel/300000/sparse/912/14:30/70/2` | 97% | 16%, 29% |
| `halvern/500000/sparse/913/14:30/70/2` | 94% | 14%, 26% |
| `halvern/500000/usual/914/17:15/70/2` | 96% | 15%, 23% |
| `halvern/500000/middling/915/14:30/70/2` | 91% | 15%, 27% |
| `halvern/200000/middling/916/17:15/80/2` | 100% | 21%, 30% |

## The third fix

Three more runs were of feeds that report every three or five minutes, with up to 3 million phones. Two held only 68% at the emptying stadium.
Where all fixes are under eight minutes old, the new mark told nothing; so it is eight minutes only under a carry of over 16. If nearly all fixes have it even then, the unnamed change grows, up to twelvefold.
And GPS fixes three minutes apart lag by less than any mark can show, so the error that is a share of the count had to grow. That made other rules needless.

| Taken out of the second fix, alone | Worst row of 20 runs, from 88% | Now |
|---|---|---|
| Changes by recent fixes | 0% | Kept; the range reaches eight times the change |
| A crowd gathered in the area's middle | 11% | Kept |
| Crowded cells | 48% | Kept |
| A crowd's unseen change | 52% | Kept for sixteenths, deleted for whole tiles |
| Sixteenths of tiles | 60% | Kept |
| A crowd's own blur | 74% | Kept |
| An error for blur | 84% | Deleted: one error stands for age and blur |
| Neighbours' recent fixes | 88% | Deleted |
| The unnamed change | 88%, in four runs | Kept, for full lists too |

Those five feeds now hold 88% or more, though they were tuned on. Eight runs of `NetworkStudy` on new seeds, 1301 to 1308, hold 96% or more in every row.

**Cost.** A typical range reaches 18% down and 26% up, where the first fix's reached 15% and 19%. The width was not won back: what the mark gained went into the misses. Ranges that hold at a stadium hold nearly always elsewhere. A country's manifest can have 75 kB of crowds.

**Not built.** The count's own trend is plainer than its recent fixes: it rose by 150 a minute, and nine minutes of that is the 1,350 that were missing.
But an epoch's estimate must follow from that epoch alone, so that hours can be summed. The sealer would have to know each tile's weight of five minutes before, even after a restart.
And no trend shows a full stadium that is spread over four tiles.

**Test.** `GatheringCrowdTest`.

## Visits to quiet squares

On GPS feeds, the range of visits held 84% in Halvern's quiet squares, and less with more phones. A motorway takes 1,000 cars through such a square in 20 minutes, and none keeps a vector.
`EntryEstimator`'s four errors were fitted again on 6,000 squares, for estimator 1 alone. That row then held 95%. The interval score stayed the same, and the median width rose from 105% to about 145% of the truth.
