# est-80: a seated crowd arrived again

**Fixed** from estimator 4. **Found by** a tester, which is a model.

**How it showed.** 2,000 phones sat in a place whose `min_stay` was 20 minutes. After a redrawing or a restart, arrivals read 3,937 (3,607 to 4,382), as complete.

**Cause.** Arrivals left out only the phones of the first sample, and such a crowd proves its stay a `min_stay` later.

**The fix.** `ArrivalWindow` takes off the visits that begin while a place settles after such a start, up to the waiting phones that the proxies state. `high` keeps them, since any may have come just before.
It reads no sample before its window but one, so a step is the same alone and in a series. `PlaceArrivalsTest` shows both, and that estimator 3 keeps its number.

**Cost.** Those who truly came within a `min_stay` before the start are only in `high`. The crowd from before the start would tell them apart, but a step that is asked alone does not have it.
