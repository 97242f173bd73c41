# est-71: a watch said `below` while a known train was overdue

**Fixed.** Found by a model tester of the fix of [est-64](bug-est-64-trains-between-the-marks.md).

**How it showed.** A station had 300 phones, and 1,200 from 17:02 to 17:04 on three Tuesdays. On the fourth, the train came at 17:05.
A watch for over 800 in the next 15 minutes said `below` from 17:03:30 to 17:04:30. With the train on time it did not.
Ranges held 16% of the crowded epochs when trains were three minutes late, and 51% when they were one minute late.

**Cause.** `Timetable.widen` held a train only in the very epochs in which earlier days had it.

**Fix.** A `Train` is a stretch that stands 6 in roots over some epoch of the ten minutes on each side. That finds one on a five-minute mark too.
It is known if two of the earlier days, and half of them, had one within ten minutes of it. The range holds it from a minute early to five late, and also holds its not coming.
Once it is due, it is held in the next minutes until half its riders have come and gone today, or half an hour has passed. `value` does not wait for it.

**Tests.** `TimetableTest.anOverdueTrainIsInTheRange`, `aTrainIsAwaitedUntilItHasBeen` and `aTrainThatIsNotYetDueMayBeLate`.

**Cost.** A watch says `possible` for half an hour after a cancelled train. While a train is due, today's hour is read in full once in five minutes.
A forecast reads three hours of each earlier day in full, where it read two. No time was measured.

**What failed.** Awaiting a crowd that only one day had kept a watch at `possible` after a one-off, which `ResumedWatchTest` caught.
And at first one late train passed for the next one too, as a second model tester found. Each of today's crowds now stands for one train: `aLateTrainIsNotTakenForTheNextOneToo`.

A drawn area at first read the hour before only if later hours had trains, so it stopped awaiting the day's last train at the hour's end.
It now always reads it: `aDrawnAreaAwaitsItsLastTrainIntoTheNextHour`. `LearnedForecastTest` names that third hour among those that a new area may read.
