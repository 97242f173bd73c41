# est-16: passers-by were forecast as present at a place with a `min_stay`

**Found by** the second `partner` tester, a model. The fix of [est-1](bug-est-1-forecast-ignores-an-arriving-crowd.md), 614404f, caused it.

**How it showed.** 2,000 drove towards a place with 600 staff and a `min_stay` of 5 minutes, and crossed it in 40 seconds. The forecast peak was 2,304, and the peak 617.

**Cause.** Straight lines raised the value by all whom they put inside the outline, whatever the `min_stay`.

**Fix.** Vectors show who will come, but not who will stay. At a place with a `min_stay` they now only widen the range, which still holds the whole crowd stopping there.

**Test.** `PlaceForecastAnswerTest.passersByArePresentOnlyWithoutAMinStay`, which failed before.

**What it costs.** For a crowd that does walk to such a place and stays, only `high` warns ahead. The value rises once the place's own count does.

**Considered, and not built.** The least of the straight lines' counts over the last `min_stay` would keep the rise for walkers. But it takes a long convoy for a crowd that stays,
and a prediction has no counts from before its window, so one epoch's forecast would depend on the window asked for. Doing it right needs each object's time inside, from storage.
