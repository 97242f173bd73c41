# core-89: a board waits past its limit, and is then refused

**Found** by a tester, which is a model, with 99,900 places. Behind slow boards, a request waited 83 s and got 503. The limit is 15 s.

**Cause.** `BoundedWait` looked at the time only when a job's turn came. That was enough for queues of short work, but since [core-66](bug-core-66-boards-end-a-gateway.md) whole boards wait in one.

**Fix.** Each second, by the clock that leaves out stalls, every such queue takes out the jobs that have waited too long, and refuses them. They never had room, so they give none back.
A timer for each job would cost an overload one for each request.

**Test.** `QuestionSchedulerTest.aBoardWaitsForRoomNoLongerThanItMay`, which failed first. It now also demands the refusal, and that the queue's room is still right afterwards.
