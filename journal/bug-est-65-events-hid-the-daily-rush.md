# est-65: sending `events` hid the daily rush

**Found by** a model tester. A station filled from 300 to 1,500 at 17:00 every day. Earlier matches were at 13:00, and that night's at 20:45.

**How it showed.** With `events`, the forecast peak was 328 (277 to 394), and a watch said `below`.

**Cause.** Earlier events replaced the earlier days. So today was forecast from mornings, four hours before the other kick-offs.

**Fix.** Each earlier event has its own time's `DailyPattern` taken out, and today's put in. A pattern is the median of the last three days with that weekday and no declared event, or else of any three.
So a rush that an earlier event happened to meet is no longer forecast either. Heat maps do the same, with one day of each kind.

Taking the larger of two forecasts was considered, and not built. It can't add fans to a rush, or take a rush out.

**Tests.** `EventForecastTest.aDeclaredEventDoesNotHideTheDailyRush` and `anEventComesOnTopOfTheDailyPattern`.

**Cost.** It reads up to six more days for each weekday and time of day at which an event was.
