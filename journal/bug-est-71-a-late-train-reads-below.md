# est-71: a watch says `below` while a known train is overdue

**Open.** Found by a model tester of the fix of [est-64](bug-est-64-trains-between-the-marks.md).

**How it shows.** A station had 300 phones, and 1,200 from 17:02 to 17:04 on three Tuesdays. On the fourth, the train came at 17:05.
A watch for over 800 in the next 15 minutes said `below` from 17:03:30 to 17:04:30. With the train on time it did not.
Ranges held 16% of the crowded epochs when trains were three minutes late, and 51% when they were one minute late.

**Cause.** `Timetable.widen` holds a train only in the very epochs in which earlier days had it.

**Tried.** Nothing yet.

**Test.** `TimetableTest.anOverdueTrainIsInTheRange`, marked as expected to fail.
