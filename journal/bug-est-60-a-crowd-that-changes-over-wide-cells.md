# est-60: a crowd that changes over wide cells

**Found by** `./study NetworkStudy halvern/500000/sparse/104/14:30/70/2`. While 7,500 fans arrived, circles of 1, 2 and 4 km around the stadium read 58%, 27% and 10% low,
and their ranges held 57%, 43% and 34% of the time. From half an hour after a match, the 4 km circle reads 8 to 20% high; of 12 runs, four held only 55 to 83% there. While a stadium empties, every row holds 85%.

**Cause.** Positions are about nine minutes old on average, so counts lag. A manifest [names a tile](coarse-positions.md#ranges) whose share of recent fixes is 2.5 deviations off.
Under the holdback that takes a change of about 300 phones in one tile. A wide cell spreads 1,500 newcomers over six tiles, and none is named.

**Tried.** A wider range beside every named crowd mended the full stadium, and not this. An allowance of 300 for every tile was not built: it would about double the range of a small area.

**Likely fix.** The count's own trend shows it plainly: it rose by 150 a minute, and nine minutes of that is the 1,350 that were missing.
But an epoch's estimate must follow from that epoch alone, so that hours can be summed. The sealer would have to keep each tile's released weight of five minutes before, and name the tiles that changed.
