# est-64: `usual` and forecasts missed timetabled trains

**Found by** a model tester. A station had 300 phones, and 1,200 for two minutes from :02, :17, :32 and :47, on five Tuesdays.

**How it showed.** For 17:32 to 17:34, `usual` was 290. A watch forecast `below` in 193 of 361 epochs with a train due.

**Cause.** Both learned only from each five-minute slot's first epoch, its *mark*. Only declared events were read in between.

**Fix.**

- `usual` reads every epoch. Each part of a window, of at most five minutes, gets the median of the four weeks' means.
  It is part of closed answers, so a window that was closed by an epoch of estimator 0 or 1 still goes by the marks.
- A forecast's `Timetable` reads two hours in full, of the last three days with today's weekday and of the latest other day.
  What most of them had moves the value, and the range holds a train that any one of them had. Today's train is taken out before similar moments are looked for.
- A drawn platform reads its train [far too low](bug-est-63-a-walking-crowd-spills.md), and so would forecast it low. So the range also reaches as high as those days' own ranges did.
- A watch said `below` when there was no forecast at all. It now says `unknown`.

**Tests.** `TimetableTest`. On a real cluster, the tester's `usual` is 1,207, and the watch says `below` in none of the 361 epochs.

**Cost.** `usual` estimates 30 times as many epochs, and a drawn area is charged for that. Each area's first forecast of an hour reads up to eight stored hours, even where the gateway has the tiles' marks.
Neither time was measured, and the second [proved far too long](timetables-from-tiles.md). While an upgrade lasts, gateways of two releases can give different forecasts.

**What failed.** At first, a count that flickered in and out of a blank passed for a train, and the real series' ranges were up to 5% wider. Counts are now floored at a blank's size.
The series then scored as before, but for the gym's error at 15 minutes: 0.82 for 0.81.

**Not covered.** On a place's first day, the range holds a train only for five minutes after the last. Very large areas and CAMARA's density cells go by the marks alone.
