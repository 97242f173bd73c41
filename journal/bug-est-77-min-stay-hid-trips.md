# est-77: a `min_stay` hid the trips that ended in a place

**Fixed** from cluster version 8. **Found by** a tester, which is a model.

**How it showed.** 1,000 fans stayed an hour at a stadium whose `min_stay` was 20 minutes. Trips to it read "at most 369". So they did with 90 s, and a report a minute.

**Causes.** A trip is logged after 15 minutes, before such a visit had opened. And a visit was dated a `min_stay` before its proof, which is after the arrival if the proof waits for a report.

**The fix.** A [trail](flows-trails.md) dates a visit by the first sight of it, and a trip counts to a place that it has ended in. `TrueLegsTest` shows it.

**Cost.** Someone who stays 17 minutes makes a trip to that stadium, and no visit. To wait for the proof was the other option, but an hour closes 20 minutes after its end, and a `min_stay` may be a day.
