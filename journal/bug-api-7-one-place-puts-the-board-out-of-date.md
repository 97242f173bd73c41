# api-7: one place that leaves a key's area puts the whole board out of date

**Found by** a model tester, in a real browser. Release 0.5.0 has it too.

**How it showed.** An `--area` key's first place was redrawn beyond its area. From the announcement, no card had a forecast. From the redraw, the board said "Out of date" for good, while its counts were fresh.

**Cause.** The page tested freshness with the first listed place, and took its 403 for stale data. And one refused place fails a whole batch.

**Fix.** The test asks about the key's area, if it has one. If the cards' past or future is refused, the board asks for `"*"`, which leaves out only that place.

**Test.** `HonestPageChecks.aPlaceThatLeavesTheKeysAreaCostsTheOthersNothing`, in which the 403s are mocked.

**Cost.** One more batch for each refresh while such a place is on the board.

**A second case,** found by the fix's tester: a place that is redrawn *into* the area is listed before the key may count it, so the batch of present counts was refused. That batch now falls back too, and the place has no card until then.
