# A phone's last sender in the tables

## The problem

The rule for `complete` charges each phone that runs out to the sender that last brought it. The tables held only a phone's source, and kept its missing phones by cell.
The new counts may add 15 ns to a report, and no message may grow with the senders times the map. A topic with no keys is the hard case: nearly every row changes its phone's sender.

## The design

| Part | |
|---|---|
| The entry | The sender's 32 bits take the source's place. Nothing else moves, so tables are copied to and from release 0.6.0 as they are. |
| Missing phones | A phone that runs out is missing for one epoch, and then while the last decision's `Doubts` list its sender. Early scans and standbys know that decision. |
| Waking them | One is settled in each epoch for 30 s, which covers a sender that merely lags. After that, entries are searched only when a sender vouches for more. |
| Marks | A mark, and any row that the scan finds late or future, sets a note in the entry's times for a carry. |
| Brief lives | The same 14 bits count down the time that a new phone's reports have spanned. Plain reports do that with no branch. |
| Sums (`TableSums`) | After an hour a missing phone is a count by sender and tile. Nameless rows are kept likewise for a carry. Both go with a table's copy. |
| Crowding | A proxy whose tables would not fit asks for the room of switched-off phones to shrink, by quarters. That is decided an epoch ahead, and only the other phones count towards shedding. |
| A tally's result | Numbers by sender. Tiles only in all, or by a group of doubted senders. |

`SameBytesTest` holds all of it to `PlainTable`, a map that goes through every phone in every epoch. It found one bug: a marked phone's alarm was late after the carry was lowered.

## Options that lost

All but the last two were reasoned, not built.

| Option | Why not |
|---|---|
| Counts of standing phones by sender and tile | With no keys, each row would change two of some millions of counters. A pass over the entries, made only while a quiet sender has phones, costs nothing on a healthy day. |
| A dictionary of senders in each table | It avoids collisions and frees 12 bits, but copies need converting in both directions. |
| A phone's first time in an array beside the entries | Four more bytes a phone, and another piece in each copy. |
| One switch that evicts every switched-off phone | It either flaps, and no seldom phone is ever learnt, or sticks, and every brief phone makes the answers `null`. |
| Summing missing phones when they are shed | A sum can't pass to a successor, so a restarted feed would stay incomplete. They keep their entries, unless the tables are crowded. |
| A hash look-up for each row's sender | With 64 partitions and no keys it added 67 ns. `PlainHandOvers` indexes an array by the id's low bits. |
| Counting once-shed phones as missing | `Refill` counts them already. A dead feed's loss was 16,200 phones where it should have been 12,700. |

**Wrong guess.** A sum was kept by the middle of its tile. A strip at the service area's edge is joined to a tile, and a wider area puts it in another, where it then read `true`. A strip now has a middle of its own.

## What it costs

Builds took turns in one JVM through three shards of 100 million GPS phones, and eight epochs were timed. The figures are a tallier's CPU, in ns a report, for each run.
The machine was far too busy: on a quiet one, 0.6.0 has taken about 225.

| | First | Second | With `PlainHandOvers` |
|---|---|---|---|
| 0.6.0 | 391 | 373 | 377 |
| One sender | 398 | 375 | 394 |
| 64 partitions, with keys | | 397 | 414 |
| 64, with none | | 440 | 419 |
| 1,024, with none | | 464 | 445 |
| One sender, which is quiet | | 449 | |

**The 15 ns are not shown to be met.** One sender added 2 to 17, which is within the noise. Many senders added 24 to 68 with the array or keys, and the array did not help where there are keys.
One run of each can't settle that, and a network's feed was not timed. The pass for a quiet sender is all after the close.

A table that has been with a proxy of 0.6.0 may take a new phone for one that is expected back, for some minutes. Tables were swapped three times between the releases, on 1.6 million phones, and tallies, places and verdicts stayed the same.
