# est-60: a crowd that changes over wide cells

**Found by** `./study NetworkStudy halvern/500000/sparse/104/14:30/70/2`. While 7,500 fans arrived, circles of 1, 2 and 4 km around the stadium read 58%, 27% and 10% low,
and their ranges held 57%, 43% and 34% of the time. From half an hour after a match, the 4 km circle reads 8 to 20% high; of 12 runs, four held only 55 to 83% there. While a stadium empties, every row holds 85%.

**Cause.** Positions are about nine minutes old on average, so counts lag. A manifest [named a tile](coarse-positions.md#ranges) whose share of recent fixes was 2.5 deviations off.
Under the holdback that takes a change of about 300 phones in one tile. A wide cell spreads 1,500 newcomers over six tiles, and none is named.

**Fix.** A change that is as sure as the range itself, 1.645 deviations, widens it. A tile is judged alone, and with 0.3 of each neighbour. The range reaches four times the change, where it reached two.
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

**Still open.** The last run is one look short of 85%, at 1 and 2 km. And chance names over a tenth of all tiles, so a country fills the list, and its smaller changes go unnamed. No country was run.

**Likely fix,** which should also win the width back. The count's own trend is far plainer than its recent fixes: it rose by 150 a minute, and nine minutes of that is the 1,350 that were missing.
But an epoch's estimate must follow from that epoch alone, so that hours can be summed. The sealer would have to know each tile's released weight of five minutes before, even after a restart, and name the tiles that changed.
