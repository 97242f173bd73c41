# core-89: a board waits past its limit, and is then refused

**Found** by a tester, which is a model, with 99,900 places. Behind slow boards, a request waited 83 s and got 503. The limit is 15 s.

**Cause.** `BoundedWait` looks at the time only when a job's turn comes. That was enough for queues of short work, but since [core-66](bug-core-66-boards-end-a-gateway.md) whole boards wait in one.

**Open.** Scrapes and watches no longer wait behind boards. Boards and heat maps do. A fix needs a timer that leaves out stalls, and must take the job out of its `FairQueue`, since a refused request's memory is no longer reserved.

**Test.** `QuestionSchedulerTest.aBoardWaitsForRoomNoLongerThanItMay` is marked.
