# est-65: sending `events` hid the daily rush

**Found by** a model tester. A station filled from 300 to 1,500 at 17:00 every day. Earlier matches were at 13:00, and that night's at 20:45.

**How it showed.** With `events`, the forecast peak was 328 (277 to 394), and a watch said `below`.

**Cause.** Earlier events replaced the earlier days. So today was forecast from mornings, four hours before the other kick-offs.

**Fix.** Each earlier event has its own time's `DailyPattern` taken out, and today's put in. A pattern is the median of the last three days with that weekday and no declared event, or else of any three.
So a rush that an earlier event happened to meet is no longer forecast either. Heat maps do the same, with one day of each kind.

Taking the larger of two forecasts was considered, and not built. It can't add fans to a rush, or take a rush out.

**Tests.** `EventForecastTest.aDeclaredEventDoesNotHideTheDailyRush` and `anEventComesOnTopOfTheDailyPattern`.
On a real cluster, the tester's peak is 1,398 (1,220 to 1,513), and the watch warns.

**Cost.** It reads up to six more days for each weekday and time of day at which an event was.
On the real series with declared events, the error 15 / 60 minutes ahead went from 0.87 / 0.66 to 0.85 / 0.59 at Dodger Stadium, and from 0.49 / 0.28 to 0.49 / 0.29 in Cologne.
With one earlier game it went from 1.01 / 0.90 to 1.03 / 0.90. Believing differences of 2 in roots, and not 4, made the ranges up to 3% wider.

**The real series' scores, mended.** Three days' medians are noisy, and that noise went into each event's row. A pattern's difference is now believed from 6 in roots, and passed through a running median of five slots.
With under three earlier events, a change must also be 3.1 times the median turn of today's counts. A train moves the value only beyond 3 in roots.
Smoothing alone halved Dodger Stadium's loss with one earlier game, from 0.018 to 0.008.
Using the mean turn, and for days too, cost Hangzhou 0.013 on its second day, perhaps since its roughness is trains that come again.
